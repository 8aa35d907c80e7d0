"""The dashboard's timeline shows the most critical recent action.

Trigger:  200 routine actions follow an action of criticality 15 at the same site before the page refreshes.
Expected: the timeline shows the critical action.
Got:      the dashboard samples only a site's last 64 outcomes, and shows a routine one.
Control:  5 routine actions follow it.
"""

import time
from datetime import UTC, datetime

from checkers.dashboard_access import Dashboard
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site int, id int, criticality int, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '30s');
CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE add_command(p_id int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO command VALUES (0, p_id); END $$;
CREATE RULE overload AS ON UPDATE TO flow
DO ALSO SELECT trigger_transaction(add_command(NEW.id), criticality => NEW.criticality, deadline => '5s');
"""


def check_timeline(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    dashboard = Dashboard(cluster)
    with client.follow_outcomes(raise_on_silence=False) as outcomes:
        client.publish_readings("flow", [(0, 0, 15, datetime.now(UTC))])
        assert outcomes.read_record(10).criticality == 15
    routine_count = 5 if case.is_control else 200
    client.publish_readings("flow", [(0, key + 1, 1, datetime.now(UTC)) for key in range(routine_count)])
    criticalities = []
    for _ in range(5):
        time.sleep(1.1)
        if timeline := dashboard.fetch_json("timeline/recent"):
            criticalities.append(timeline["transactions"][-1]["criticality"])
    assert criticalities
    if 15 not in criticalities:
        raise PromiseBroken(f"the timeline showed only the criticalities {criticalities}")


run_case(check_timeline)

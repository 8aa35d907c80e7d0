"""A rule without a condition acts once in each hold-off, for as long as its check finds something to do.

Trigger: the check sheds at sites 1 and 2 under a hold-off of 1 s. Site 2 is cut off, and the overload lasts for 6 s.
Expected: site 1 sheds about once a second.
Got: site 1 sheds once. The failed child keeps the episode unsatisfied, so it never ends while site 2 is lost.
Control: no cut.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_count bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_site integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = shed_count + 1 WHERE site = p_site; END $$;
CREATE PROCEDURE check_corridor() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT mw FROM flow WHERE site = 0) > 1000 THEN
        PERFORM trigger_transaction(shed_load(1));
        PERFORM trigger_transaction(shed_load(2));
    END IF;
END $$;
CREATE RULE corridor AS ON UPDATE TO flow
DO ALSO SELECT trigger_transaction(check_corridor(), deadline => '500ms', hold_off => '1s');
"""


def check_hold_off(case: Case) -> str:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO relief VALUES (1, 0), (2, 0)")
    if not case.is_control:
        cluster.cut_links(cluster.get_site_nodes(2), cluster.get_site_nodes(0) + cluster.get_site_nodes(1))
    time.sleep(1)
    for _ in range(30):
        client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
        time.sleep(0.2)
    [(shed_count,)] = client.execute_sql("SELECT shed_count FROM relief WHERE site = 1").rows
    if shed_count < 4:
        raise PromiseBroken(f"site 1 shed {shed_count} times in 6 hold-offs")
    return f"site 1 shed {shed_count} times"


run_case(check_hold_off)

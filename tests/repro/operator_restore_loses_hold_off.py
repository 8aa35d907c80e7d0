"""A backup has each transaction wholly or not at all, and the list of what it omits has no hold-offs.

Trigger:  a rule with a hold-off of one day has acted once. The cluster is backed up and restored.
Expected: the hold-off, which committed with the action, still prevents a second action.
Got:      the backup has the action's write without its hold-off, so the next sample sheds load again.
Control:  the cluster restarts instead.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int PRIMARY KEY, mw int, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE shedding (site int PRIMARY KEY, step_count int) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN UPDATE shedding SET step_count = step_count + 1 WHERE site = 0; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 900
    DO ALSO SELECT trigger_transaction(shed_load(), hold_off => '1 day');
"""


def publish_overload(client) -> int:
    for mw in (100, 1000):
        client.publish_readings("flow", [(0, mw, datetime.now(UTC))])
        time.sleep(0.5)
    return client.execute_sql("SELECT step_count FROM shedding", timeout=5).rows[0][0]


def check_restore(case: Case) -> str:
    cluster = case.start_cluster(site_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO shedding VALUES (0, 0)", timeout=5)
    if publish_overload(client) != 1:
        raise RuntimeError("the rule did not act")
    backup_file = str(case.root / "grid.backup")
    cluster.run_command("backup", backup_file).check_returncode()
    cluster.close()

    if case.is_control:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_healthy()
    else:
        cluster = case.start_cluster(site_count=1)
        cluster.run_command("restore", backup_file).check_returncode()
    expect_equal("actions within the hold-off", publish_overload(cluster.connect_client()), 1)
    return "the hold-off lasted"


run_case(check_restore)

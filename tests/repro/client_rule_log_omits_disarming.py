"""docs/event-log.md: `firmdb_rule_changes` "is always recorded", an event "is as durable as a commit", and arming and
disarming "appear at each site that adopts the change".

Trigger:  the first shard of a site is down. A dispatcher disarms a rule there, an overload at the second shard does not
          fire it, and the dispatcher arms it again. Then the first shard returns.
Expected: the log has the disarming and the arming.
Got:      only the arming. No log shows that the protection was off, or who turned it off.
Control:  the second shard is the one that is down.
"""

import time
from datetime import UTC, datetime

from checkers.client_support import COMMAND_TABLE, start_sharded_cluster
from harness import Case, expect_equal, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
WITH (site_column = site, shard_column = line, shard_range_size = 1, time_column = sampled_at, valid_for = '5s');
CREATE PROCEDURE trip_line(line int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO command VALUES (0, line, 'open'); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 900 DO ALSO SELECT trigger_transaction(trip_line(NEW.line));
"""


def check_log(case: Case) -> str:
    cluster = start_sharded_cluster(case, [2])
    client = cluster.connect_client()
    client.apply_definitions(COMMAND_TABLE + SCHEMA)
    stopped_index, running_index = (1, 0) if case.is_control else (0, 1)
    cluster.kill_nodes((0, stopped_index, 0))
    time.sleep(1)
    client.execute_sql("CALL disarm_rule('overload')", home_shard=running_index)
    for mw in (1200.0, 100.0):
        client.publish_readings("flow", [(0, running_index, mw, datetime.now(UTC))])
    client.execute_sql("CALL arm_rule('overload')", home_shard=running_index)
    cluster.start_nodes((0, stopped_index, 0))
    assert cluster.wait_until_healthy()
    assert client.execute_sql("SELECT id FROM command").rows == [], "the disarmed rule fired"

    def list_actions() -> list[str]:
        return [row[0] for row in client.execute_sql("SELECT action FROM firmdb_rule_changes ORDER BY changed_at").rows]

    wait_until(lambda: len(list_actions()) == 3, 5)
    expect_equal("the actions in firmdb_rule_changes", list_actions(), ["create", "disarm", "arm"])
    return "the log has both changes"


run_case(check_log)

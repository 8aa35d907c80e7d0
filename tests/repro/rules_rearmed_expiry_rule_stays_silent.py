"""An expiry rule that is armed again fires if its sensor is still silent.

Trigger: a sensor falls silent, and its rule blocks the reclosing of a line. An operator disarms the rule, clears the
block for 2 s of maintenance, and arms the rule again. The sensor is still silent.
Expected: the rule fires, as a rule on samples would.
Got: the recurring expiry events do not end the disarmed rule's episode, which is satisfied. The line stays unblocked.
Control: one sample arrives while the rule is disarmed.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE line (site integer PRIMARY KEY, is_blocked boolean) WITH (site_column = site);
CREATE PROCEDURE block_line() LANGUAGE plpgsql AS $$ BEGIN UPDATE line SET is_blocked = true WHERE site = 0; END $$;
CREATE RULE sensor_lost AS ON DELETE TO flow DO ALSO SELECT trigger_transaction(block_line());
"""


def check_rearming(case: Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO line VALUES (0, false)")

    def is_blocked() -> bool:
        return client.execute_sql("SELECT is_blocked FROM line").rows == [(True,)]

    client.publish_readings("flow", [(0, 500.0, datetime.now(UTC))])
    assert wait_until(is_blocked, 5), "the rule should have fired"
    client.execute_sql("CALL disarm_rule('sensor_lost')")
    client.execute_sql("UPDATE line SET is_blocked = false")
    if case.is_control:
        client.publish_readings("flow", [(0, 500.0, datetime.now(UTC))])
    time.sleep(2)
    client.execute_sql("CALL arm_rule('sensor_lost')")
    expect_equal("is_blocked 5 s after the arming", wait_until(is_blocked, 5), True)


run_case(check_rearming)

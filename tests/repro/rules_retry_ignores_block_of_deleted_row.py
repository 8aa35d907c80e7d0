"""A retry sees an operator's block in a row that its parent has deleted.

Trigger:  the action consumes the scheme's arming by deleting its row, unless the row is blocked, and triggers a child.
          The child's site is cut off. An operator then inserts the row again, as blocked.
Expected: line 2 does not shed.
Got:      it sheds, because the recheck sees the deleted row instead of the present one.
Control:  the action updates the row instead of deleting it.
"""

import sys
from pathlib import Path

from harness import Case, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import RetryScenario

TABLE = "CREATE TABLE arming (site integer PRIMARY KEY, state text) WITH (site_column = site);"
PROCEDURE = """
CREATE OR REPLACE PROCEDURE run_scheme() LANGUAGE plpgsql AS $$
BEGIN
    {} WHERE site = 0 AND state = 'armed';
    IF NOT FOUND THEN RETURN; END IF;
    UPDATE scheme SET acted_at = now() WHERE site = 0;
    PERFORM trigger_transaction(shed(2, 50));
END $$;"""


def check_retry(case: Case) -> None:
    scenario = RetryScenario(case, "")
    statement = "UPDATE arming SET state = 'used'" if case.is_control else "DELETE FROM arming"
    scenario.client.apply_definitions(TABLE + PROCEDURE.format(statement))
    scenario.run_sql("INSERT INTO arming VALUES (0, 'armed')")
    scenario.fail_child({}, {})
    scenario.run_sql("INSERT INTO arming VALUES (0, 'blocked') ON CONFLICT (site) DO UPDATE SET state = 'blocked'")
    scenario.publish_samples(10, {})
    expect_equal("shed MW by line", scenario.read_relief(), {})


run_case(check_retry)

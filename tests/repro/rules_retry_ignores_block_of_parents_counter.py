"""A retry sees an operator's block in a counter that the parent has added to.

Trigger:  the action runs while a counter is below 3, and increments it. Its child fails because its site is cut off.
          An operator then blocks the scheme by setting the counter to 99.
Expected: the child is not retried.
Got:      it sheds, because a recheck sees the former value of a number that its parent has added to.
Control:  no block, and the child is retried.
"""

import sys
from pathlib import Path

from harness import Case, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import RetryScenario

PARENT = """
IF (SELECT pending_count FROM scheme WHERE site = 0) >= 3 THEN RETURN; END IF;
UPDATE scheme SET pending_count = pending_count + 1, acted_at = now() WHERE site = 0;
PERFORM trigger_transaction(shed(2, 50));"""


def check_retry(case: Case) -> None:
    scenario = RetryScenario(case, PARENT)
    scenario.fail_child({}, {})
    if not case.is_control:
        scenario.run_sql("UPDATE scheme SET pending_count = 99 WHERE site = 0")
    scenario.publish_samples(5, {})
    expect_equal("shed MW by line", scenario.read_relief(), {2: 50} if case.is_control else {})


run_case(check_retry)

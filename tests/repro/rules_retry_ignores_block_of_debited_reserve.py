"""A retry sees an operator's block in a number from which the parent has subtracted a reading.

Trigger:  the action runs while a reserve is not negative, and debits the excess from it. Its child fails because its
          site is cut off. An operator then blocks the scheme by setting the reserve to -1000.
Expected: the child is not retried.
Got:      it sheds, because a recheck sees the former value of a number that its parent has debited.
Control:  no block, and the child is retried.
"""

import sys
from pathlib import Path

from harness import Case, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import RetryScenario

PARENT = """
IF (SELECT mw FROM reserve WHERE site = 0 AND line = 0) < 0 THEN RETURN; END IF;
SELECT excess INTO v_mw FROM flow WHERE site = 0 AND line = 2;
UPDATE reserve SET mw = mw - v_mw WHERE site = 0 AND line = 0;
PERFORM trigger_transaction(shed(2, v_mw));"""


def check_retry(case: Case) -> None:
    scenario = RetryScenario(case, PARENT)
    scenario.fail_child({2: 50}, {})
    if not case.is_control:
        scenario.run_sql("UPDATE reserve SET mw = -1000 WHERE site = 0")
    scenario.publish_samples(5, {2: 50})
    expect_equal("shed MW by line", scenario.read_relief(), {2: 50} if case.is_control else {})


run_case(check_retry)

"""A retried child does not exceed its parent's debit if the parent reads the debited value with two queries.

Trigger:  the action debits the sum of all excesses, 50 MW, and passes each line's excess from a query by key.
          The child's site is cut off. At the retry, the excess is 750 MW.
Expected: 50 MW are shed.
Got:      750 MW are shed against a debit of 50.
Control:  the action debits the value that it passes.
"""

import sys
from pathlib import Path

from harness import Case, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import RetryScenario

PARENT = """
SELECT sum(excess) INTO v_total FROM flow WHERE site = 0;
SELECT excess INTO v_mw FROM flow WHERE site = 0 AND line = 2;
UPDATE reserve SET mw = mw - {} WHERE site = 0 AND line = 0;
PERFORM trigger_transaction(shed(2, v_mw));"""


def check_retry(case: Case) -> None:
    scenario = RetryScenario(case, PARENT.format("v_mw" if case.is_control else "v_total"))
    scenario.fail_child({2: 50}, {})
    scenario.publish_samples(10, {2: 750})
    expect_equal("shed MW by line", scenario.read_relief(), {2: 50})


run_case(check_retry)

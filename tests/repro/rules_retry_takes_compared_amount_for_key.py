"""A retried child gets its committed amount although it compares that amount with a column.

Trigger:  the action debits an excess of 50 MW. Its child stores that setpoint unless the row already has it.
          The child's site is cut off. At the retry, the excess is 51 MW.
Expected: the setpoint is 50 MW.
Got:      the child aborts with stale_reading at every sample.
Control:  the child compares with <>.
"""

import sys
from pathlib import Path

from harness import Case, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import RetryScenario

PARENT = """
SELECT excess INTO v_mw FROM flow WHERE site = 0 AND line = 2;
UPDATE reserve SET mw = mw - v_mw WHERE site = 0 AND line = 0;
PERFORM trigger_transaction(shed(2, v_mw));"""
CHILD = """
IF {} THEN RETURN; END IF;
UPDATE relief SET mw = p_mw WHERE site = 2 AND line = p_line;"""
QUERY = "EXISTS (SELECT 1 FROM relief WHERE site = 2 AND line = p_line AND mw {} p_mw)"


def check_retry(case: Case) -> None:
    condition = "NOT " + QUERY.format("<>") if case.is_control else QUERY.format("=")
    scenario = RetryScenario(case, PARENT, CHILD.format(condition))
    scenario.fail_child({2: 50}, {})
    scenario.publish_samples(10, {2: 51})
    expect_equal("setpoints by line", scenario.read_relief(), {2: 50})


run_case(check_retry)

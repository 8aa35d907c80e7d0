"""A retried child gets the present value of an argument that its parent has neither debited nor stored.

Trigger:  the action debits the largest excess, and passes a setpoint of twice the smallest excess to a child that
          stores it. The child's site is cut off. The excesses of 500 and 500 MW become 600 and 5.
Expected: the setpoint is 10 MW.
Got:      it is 1,000 MW, from an expired reading.
Control:  the largest excess falls to 499 MW.
"""

import sys
from pathlib import Path

from harness import Case, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import RetryScenario

PARENT = """
SELECT max(excess), 2 * min(excess) INTO v_total, v_mw FROM flow WHERE site = 0;
UPDATE reserve SET mw = mw - v_total WHERE site = 0 AND line = 0;
PERFORM trigger_transaction(shed(2, v_mw));"""


def check_retry(case: Case) -> None:
    scenario = RetryScenario(case, PARENT, "UPDATE relief SET mw = p_mw WHERE site = 2 AND line = p_line;")
    scenario.fail_child({1: 500, 2: 500}, {})
    scenario.publish_samples(10, {1: 499 if case.is_control else 600, 2: 5})
    expect_equal("setpoints by line", scenario.read_relief(), {2: 10})


run_case(check_retry)

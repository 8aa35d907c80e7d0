"""A retried child does not get a setpoint from expired readings because one of its factors is debited.

Trigger:  the action debits a percentage of curtailment and the unit's output, and passes the setpoint
          `output * (100 - percent) / 100` to a child whose site is cut off once. The curtailment then falls from 50%
          to 10%, and the output from 800 to 790.
Expected: the child gets the present setpoint, 711.
Got:      it gets the expired one, 400, because the setpoint counts as a share of the debited output.
Control:  the action does not debit the output.
"""

import sys
from pathlib import Path

from harness import Case, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import RetryScenario

PARENT = """
SELECT excess INTO v_mw FROM flow WHERE site = 0 AND line = 2;
SELECT excess INTO v_total FROM flow WHERE site = 0 AND line = 3;
UPDATE reserve SET mw = mw - v_mw WHERE site = 0 AND line = 0;
{}
PERFORM trigger_transaction(shed(2, v_total * (100 - v_mw) / 100));"""
DEBIT_OUTPUT = "UPDATE reserve SET mw = mw - v_total WHERE site = 0 AND line = 1;"
CHILD = "INSERT INTO command VALUES (2, p_line, p_mw);"


def check_retry(case: Case) -> None:
    scenario = RetryScenario(case, PARENT.format("" if case.is_control else DEBIT_OUTPUT), CHILD)
    scenario.fail_child({2: 50, 3: 800}, {})
    scenario.publish_samples(10, {2: 10, 3: 790})
    expect_equal("commands", scenario.run_sql("SELECT breaker, mw FROM command"), [(2, 711)])


run_case(check_retry)

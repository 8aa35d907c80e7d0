"""A failed child is retried when an overload grows, also if an IF caps its amount by the reserve.

Trigger:  the action reads the reserve, caps the excess by it in an IF, stores the difference, and passes the amount to
          a child that stores a command. The child's site is cut off once. The excess then rises from 50 to 60.
Expected: the child commits with 50.
Got:      every retry aborts with stale_reading, although the argument is the debited variable itself.
Control:  the action subtracts from the column instead of from the variable that it has read.
"""

import sys
from pathlib import Path

from harness import Case, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import RetryScenario

PARENT = """
SELECT excess INTO v_mw FROM flow WHERE site = 0 AND line = 2;
SELECT mw INTO v_total FROM reserve WHERE site = 0 AND line = 0 FOR UPDATE;
IF v_mw > v_total THEN v_mw := v_total; END IF;
UPDATE reserve SET mw = {} - v_mw WHERE site = 0 AND line = 0;
PERFORM trigger_transaction(shed(2, v_mw));"""
CHILD = "INSERT INTO command VALUES (2, p_line, p_mw);"


def check_retry(case: Case) -> None:
    scenario = RetryScenario(case, PARENT.format("mw" if case.is_control else "v_total"), CHILD)
    scenario.fail_child({2: 50}, {})
    scenario.publish_samples(10, {2: 60})
    expect_equal("commands", scenario.run_sql("SELECT breaker, mw FROM command"), [(2, 50)])


run_case(check_retry)

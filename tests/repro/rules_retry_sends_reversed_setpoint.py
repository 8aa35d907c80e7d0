"""A retried child does not get a setpoint from an expired reading whose sign has reversed since.

Trigger:  the parent debits abs(deviation) and triggers a setpoint of 1000 - deviation, for a deviation of 50. The child
          fails because its site is cut off. The reading expires, and the deviation is then -80.
Expected: the child aborts, as it does with a debit of `deviation`, or gets a setpoint above 1000.
Got:      it gets 950, which lowers an output that is already 80 too low.
Control:  the deviation is then 80, and 950 is right.
"""

import sys
from pathlib import Path

from harness import Case, PromiseBroken, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import RetryScenario

PARENT = """
SELECT excess INTO v_mw FROM flow WHERE site = 0 AND line = 2;
UPDATE reserve SET mw = mw - abs(v_mw) WHERE site = 0 AND line = 0;
PERFORM trigger_transaction(shed(2, 1000 - v_mw));"""


def check_retry(case: Case) -> None:
    scenario = RetryScenario(case, PARENT, "INSERT INTO command VALUES (2, p_line, p_mw);")
    scenario.fail_child({2: 50}, {})
    scenario.publish_samples(6, {2: 80 if case.is_control else -80})
    setpoints = [mw for (mw,) in scenario.run_sql("SELECT mw FROM command")]
    if case.is_control:
        expect_equal("setpoints", setpoints, [950])
    elif any(mw < 1000 for mw in setpoints):
        raise PromiseBroken(f"the setpoints are {setpoints} at a deviation of -80")


run_case(check_retry)

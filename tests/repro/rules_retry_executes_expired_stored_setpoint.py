"""A retried child does not execute a stored setpoint that curtails more than the present readings require.

Trigger:  the action stores an order for a setpoint of 900 MW less the excess, and debits nothing. Its child reads the
          order, and fails because its site is cut off. The excess of 500 MW expires, and is 5 MW at the retry.
Expected: the setpoint is 895 MW, or the child does not act.
Got:      it is 400 MW, because a stored value with a smaller magnitude than the present one counts as milder.
Control:  the excess stays at 500 MW, and the setpoint is 400 MW.
"""

import sys
from pathlib import Path

from harness import Case, PromiseBroken, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import RetryScenario

PARENT = """
SELECT 900 - excess INTO v_mw FROM flow WHERE site = 0 AND line = 2;
UPDATE scheme SET acted_at = now() WHERE site = 0;
INSERT INTO command VALUES (0, 2, v_mw);
PERFORM trigger_transaction(shed(2, 0));"""
CHILD = """
UPDATE relief SET mw = (SELECT mw FROM command WHERE site = 0 AND breaker = p_line) WHERE site = 2 AND line = p_line;"""


def check_retry(case: Case) -> None:
    scenario = RetryScenario(case, PARENT, CHILD)
    scenario.fail_child({2: 500}, {})
    scenario.publish_samples(5, {2: 500 if case.is_control else 5})
    if (setpoints := scenario.read_relief()) not in ([{2: 400}] if case.is_control else [{}, {2: 895}]):
        raise PromiseBroken(f"the setpoints by line are {setpoints}")


run_case(check_retry)

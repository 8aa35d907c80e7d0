"""A retried child does not execute a stored setpoint that is lower than the present readings require.

Trigger:  the action stores an order for 100 MW less than a reading, and debits nothing. Its child reads the order, and
          fails because its site is cut off. The reading of 500 MW expires, and is 900 MW at the retry.
Expected: the setpoint is 800 MW, or the child does not act.
Got:      it is 400 MW, because a stored value that rises with its reading counts as an amount.
Control:  the reading stays at 500 MW, and the setpoint is 400 MW.
"""

import sys
from pathlib import Path

from harness import Case, PromiseBroken, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import RetryScenario

PARENT = """
UPDATE scheme SET acted_at = now() WHERE site = 0;
INSERT INTO command SELECT 0, 2, excess - 100 FROM flow WHERE site = 0 AND line = 2;
PERFORM trigger_transaction(shed(2, 0));"""
CHILD = "UPDATE relief SET mw = (SELECT mw FROM command WHERE site = 0 AND breaker = 2) WHERE site = 2 AND line = 2;"


def check_retry(case: Case) -> None:
    scenario = RetryScenario(case, PARENT, CHILD)
    scenario.fail_child({2: 500}, {})
    scenario.publish_samples(5, {2: 500 if case.is_control else 900})
    if (setpoints := scenario.read_relief()) not in ([{2: 400}] if case.is_control else [{}, {2: 800}]):
        raise PromiseBroken(f"the setpoints by line are {setpoints}")


run_case(check_retry)

"""The child of a rule on a durable table is retried although an integer reading has changed slightly.

Trigger:  the action stores a bigint reading of 50 MW unchanged in an order. A rule on the orders passes it to a child
          that stores it as a setpoint. The child's site is cut off. At the retry, the reading is 51 MW.
Expected: the setpoint is that of the order, 50 MW.
Got:      the child aborts with stale_reading at every sample.
Control:  the action stores `excess + 0`.
"""

import sys
from pathlib import Path

from harness import Case, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import RetryScenario

PARENT = """
SELECT {} INTO v_mw FROM flow WHERE site = 0 AND line = 2;
UPDATE scheme SET acted_at = now() WHERE site = 0;
INSERT INTO command VALUES (0, 2, v_mw);"""
RULE = """CREATE RULE execute_order AS ON INSERT TO command
DO ALSO SELECT trigger_transaction(shed(NEW.breaker, NEW.mw));"""


def check_retry(case: Case) -> None:
    child = "UPDATE relief SET mw = p_mw WHERE site = 2 AND line = p_line;"
    scenario = RetryScenario(case, PARENT.format("excess + 0" if case.is_control else "excess"), child)
    scenario.client.apply_definitions(RULE)
    scenario.fail_child({2: 50}, {})
    scenario.publish_samples(10, {2: 51})
    expect_equal("setpoints by line", scenario.read_relief(), {2: 50})


run_case(check_retry)

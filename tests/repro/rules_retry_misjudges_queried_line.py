"""A retried child acts on the line that the present readings select, if its parent has debited a shared reserve.

Trigger:  the action queries the worst line, debits its excess of 50 MW, and triggers a child that inserts a command.
          The child's site is cut off. At the retry, line 3 is healthy and line 5 has an excess of 750 MW.
          `offset` (default): the child's argument is the breaker number, line + 100. `plain`: it is the line.
Expected: one command, for line 5 and 50 MW.
Got:      `offset`: the command opens the breaker of line 3, by an expired reading. `plain`: there is never a command.
Control:  line 5 has an excess of 45 MW.
"""

import sys
from pathlib import Path

from harness import Case, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import RetryScenario

PARENT = """
SELECT line, excess INTO v_line, v_mw FROM flow WHERE site = 0 ORDER BY excess DESC LIMIT 1;
UPDATE reserve SET mw = mw - v_mw WHERE site = 0 AND line = 0;
PERFORM trigger_transaction(shed({}, v_mw));"""


def check_retry(case: Case) -> None:
    argument, breaker = ("v_line", 5) if case.arguments == ["plain"] else ("v_line + 100", 105)
    scenario = RetryScenario(case, PARENT.format(argument), "INSERT INTO command VALUES (2, p_line, p_mw);")
    scenario.fail_child({3: 50, 5: 0}, {})
    present_mw = 45 if case.is_control else 750
    scenario.publish_samples(10, {3: 0, 5: present_mw})
    expect_equal("commands", scenario.run_sql("SELECT breaker, mw FROM command"), [(breaker, min(present_mw, 50))])


run_case(check_retry)

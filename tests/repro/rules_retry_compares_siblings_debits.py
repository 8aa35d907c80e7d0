"""The amount of a retried child depends on its own debit, and not on those of its siblings.

Trigger:  the action loops over two lines, debits the excess of each and triggers a child for each. The child of line 2
          fails because its site is cut off. Before the retry, one excess rises and the other falls.
          `rows` (default): each line has its own reserve, and 50 and 50 MW become 49 and 60.
          `exceed`: both share a reserve, and 500 and 10 MW become 5 and 400. `expired`: 10 and 500 become 600 and 5.
Expected: line 2 sheds the smaller of its committed and its present excess: 50, 10 and 5 MW.
Got:      `rows`: it never sheds. `exceed`: 900 MW are shed against a debit of 510. `expired`: it sheds 500 MW.
Control:  both excesses move in the same direction.
"""

import sys
from pathlib import Path

from harness import Case, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import RetryScenario

PARENT = """
FOR v_line, v_mw IN SELECT line, excess FROM flow WHERE site = 0 ORDER BY line LOOP
    UPDATE reserve SET mw = mw - v_mw WHERE site = 0 AND line = {};
    PERFORM trigger_transaction(shed(v_line, v_mw));
END LOOP;"""
# The debited row, the committed excesses, the present ones, and the present excess of line 1 in the control.
VARIANTS = {
    "rows": ("v_line", {1: 50, 2: 50}, {1: 49, 2: 60}, 51),
    "exceed": ("0", {1: 500, 2: 10}, {1: 5, 2: 400}, 501),
    "expired": ("0", {1: 10, 2: 500}, {1: 600, 2: 5}, 9),
}


def check_retry(case: Case) -> None:
    debited_row, committed, present, control_mw = VARIANTS[case.arguments[0] if case.arguments else "rows"]
    scenario = RetryScenario(case, PARENT.format(debited_row))
    scenario.fail_child(committed, {1: committed[1]})
    scenario.publish_samples(10, {**present, 1: control_mw} if case.is_control else present)
    expect_equal("shed MW by line", scenario.read_relief(), {1: committed[1], 2: min(committed[2], present[2])})


run_case(check_retry)

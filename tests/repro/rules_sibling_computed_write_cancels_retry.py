"""A sibling's write to the row that its parent tests does not cancel the retry of a failed child.

Trigger:  the action marks its scheme as running unless it already is, and triggers two children. The site of the second
          is cut off. `count` (default): each child decrements the count of pending children. `time`: each child
          stores now() in the column with the time of the scheme's last action. No other transaction writes.
Expected: line 2 sheds after the repair.
Got:      it never sheds, because the recheck takes the sibling's write for an operator's block.
Control:  the children do not write the scheme's row.
"""

import sys
from pathlib import Path

from harness import Case, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import ADD_RELIEF, RetryScenario

PARENT = """
IF EXISTS (SELECT 1 FROM scheme WHERE site = 0 AND {}) THEN RETURN; END IF;
UPDATE scheme SET pending_count = 2, acted_at = now() WHERE site = 0;
PERFORM trigger_transaction(shed(1, 50));
PERFORM trigger_transaction(shed(2, 50));"""
VARIANTS = {
    "count": ("pending_count > 0", "pending_count = pending_count - 1"),
    "time": ("acted_at > now() - interval '1 minute'", "acted_at = now()"),
}


def check_retry(case: Case) -> None:
    condition, assignment = VARIANTS[case.arguments[0] if case.arguments else "count"]
    child = ADD_RELIEF + ("" if case.is_control else f"UPDATE scheme SET {assignment} WHERE site = 0;")
    scenario = RetryScenario(case, PARENT.format(condition), child)
    scenario.fail_child({}, {1: 50})
    scenario.publish_samples(10, {})
    expect_equal("shed MW by line", scenario.read_relief(), {1: 50, 2: 50})


run_case(check_retry)

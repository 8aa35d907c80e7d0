"""A recheck neither invents nor misses a block in a counter that its parent has added to.

Trigger:  `sibling` (default): the action runs while a count of pending children is 0, and adds 2 to it. Each child
          lowers it with greatest(count - 1, 0). The site of the second is cut off once. No other transaction writes.
          `limit`: the action runs while its count is below 3, and adds 1. An operator sets the count to 3.
Expected: line 2 sheds after the repair; with `limit` it does not.
Got:      the opposite. The recheck sees the present count less the parent's addition: -1, or 2.
Control:  the children subtract 1 without greatest(); with `limit`, the operator sets the count to 99.
"""

import sys
from pathlib import Path

from harness import Case, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import ADD_RELIEF, RetryScenario

PARENT = """
IF (SELECT pending_count FROM scheme WHERE site = 0) {} THEN RETURN; END IF;
UPDATE scheme SET pending_count = pending_count + {}, acted_at = now() WHERE site = 0;
PERFORM trigger_transaction(shed(1, 50));
PERFORM trigger_transaction(shed(2, 50));"""
UPDATE = "UPDATE scheme SET pending_count = {} WHERE site = 0;"


def check_retry(case: Case) -> None:
    is_blocked = "limit" in case.arguments
    if is_blocked:
        scenario = RetryScenario(case, PARENT.format(">= 3", 1))
    else:
        count = "pending_count - 1" if case.is_control else "greatest(pending_count - 1, 0)"
        scenario = RetryScenario(case, PARENT.format("<> 0", 2), ADD_RELIEF + UPDATE.format(count))
    scenario.fail_child({}, {1: 50})
    if is_blocked:
        scenario.run_sql(UPDATE.format(99 if case.is_control else 3))
    scenario.publish_samples(10, {})
    expect_equal("shed MW by line", scenario.read_relief(), {1: 50} if is_blocked else {1: 50, 2: 50})


run_case(check_retry)

"""A sibling's write that computes with a decimal constant does not cancel a retry.

Trigger:  the action marks its scheme as running unless it already is, and triggers two children. The second one's
          site is cut off. Each child updates the scheme's row as in VARIANTS (default: `factor`). Nothing else writes.
Expected: line 2 sheds after the repair.
Got:      it never sheds. The recheck evaluates no numeric operator, and takes the sibling's write for a block.
Control:  the sibling subtracts `p_mw / 2`.
"""

import sys
from pathlib import Path

from harness import Case, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import ADD_RELIEF, RetryScenario

PARENT = """
IF EXISTS (SELECT 1 FROM scheme WHERE site = 0 AND pending_count > 0) THEN RETURN; END IF;
UPDATE scheme SET pending_count = 100, acted_at = now() WHERE site = 0;
PERFORM trigger_transaction(shed(1, 50));
PERFORM trigger_transaction(shed(2, 50));"""
VARIANTS = {"factor": "p_mw * 0.5", "constant": "1.0", "rounded": "round(p_mw * 0.9)"}


def check_retry(case: Case) -> None:
    amount = "p_mw / 2" if case.is_control else VARIANTS[case.arguments[0] if case.arguments else "factor"]
    update = f"UPDATE scheme SET pending_count = pending_count - {amount} WHERE site = 0;"
    scenario = RetryScenario(case, PARENT, ADD_RELIEF + update)
    scenario.fail_child({}, {1: 50})
    scenario.publish_samples(10, {})
    expect_equal("shed MW by line", scenario.read_relief(), {1: 50, 2: 50})


run_case(check_retry)

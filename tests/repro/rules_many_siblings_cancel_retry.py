"""The writes of many siblings to their parent's column do not cancel a retry.

    rules_many_siblings_cancel_retry.py [amounts|counter] [SIBLING_COUNT]

Trigger:  the action stores its remaining work unless some is left, and triggers its children. The last one's site is
          cut off. With `amounts`, each of 16 siblings subtracts another constant number of kW from that column. With
          `counter`, each of 200 subtracts 1. Nothing else writes.
Expected: line 2 sheds after the repair.
Got:      it never sheds. The search for the column's value ends at its step limit, so the value counts as a block.
Control:  there are 8 siblings.
"""

import sys
from pathlib import Path

from harness import Case, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import ADD_RELIEF, RetryScenario

PARENT = """
IF EXISTS (SELECT 1 FROM scheme WHERE site = 0 AND pending_count > 0) THEN RETURN; END IF;
UPDATE scheme SET pending_count = {total}, acted_at = now() WHERE site = 0;
{calls}
PERFORM trigger_transaction(shed(2, 50));"""
FEEDER_KW = [4210, 1875, 9630, 2548, 7391, 3067, 5824, 8153, 1296, 6709, 4482, 9015, 2731, 7958, 3344, 5567]


def check_retry(case: Case) -> None:
    is_counter = "counter" in case.arguments
    sibling_count = next((int(word) for word in case.arguments if word.isdigit()), 200 if is_counter else 16)
    sibling_count = 8 if case.is_control else sibling_count
    amounts = list(range(1, sibling_count + 1)) if is_counter else FEEDER_KW[:sibling_count]
    parent = PARENT.format(
        total=sibling_count + 1 if is_counter else sum(amounts) + 50,
        calls="".join(f"PERFORM trigger_transaction(shed(1, {amount}));" for amount in amounts),
    )
    update = f"UPDATE scheme SET pending_count = pending_count - {1 if is_counter else 'p_mw'} WHERE site = 0;"
    scenario = RetryScenario(case, parent, ADD_RELIEF + update)
    scenario.fail_child({}, {1: sum(amounts)})
    scenario.publish_samples(10, {})
    expect_equal("shed amount by line", scenario.read_relief(), {1: sum(amounts), 2: 50})


run_case(check_retry)

"""A sibling's write that depends only on constants, its arguments and its clock does not cancel a retry.

Trigger:  the action marks its scheme as running unless it already is, and triggers its children. The last one's site
          is cut off. Each child updates the scheme's row as in VARIANTS (default: `greatest`). Nothing else writes.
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
UPDATE scheme SET pending_count = 100, acted_at = now() WHERE site = 0;
{}
PERFORM trigger_transaction(shed(2, 50));"""
ONE_SIBLING = "PERFORM trigger_transaction(shed(1, 50));"
IS_PENDING, IS_RECENT = "pending_count > 0", "acted_at > now() - interval '1 minute'"
UPDATE = "UPDATE scheme SET {} WHERE site = 0;".format
VARIANTS = {
    "plain": (IS_PENDING, UPDATE("pending_count = pending_count - p_mw")),
    "greatest": (IS_PENDING, UPDATE("pending_count = greatest(pending_count - 1, 0)")),
    "coalesce": (IS_PENDING, UPDATE("pending_count = coalesce(pending_count, 0) - 1")),
    "scaled": (IS_PENDING, UPDATE("pending_count = pending_count - p_mw / 10")),
    "two_terms": (IS_PENDING, UPDATE("pending_count = pending_count - p_mw - 1")),
    "upsert": (
        IS_PENDING,
        "INSERT INTO scheme VALUES (0, p_mw, now()) ON CONFLICT (site) "
        "DO UPDATE SET pending_count = scheme.pending_count - excluded.pending_count;",
    ),
    "variable": (
        IS_PENDING,
        "DECLARE v integer; BEGIN SELECT pending_count INTO v FROM scheme WHERE site = 0 FOR UPDATE; "
        "v := v - 1; UPDATE scheme SET pending_count = v WHERE site = 0; END;",
    ),
    "branch": (IS_PENDING, UPDATE("pending_count = pending_count - CASE WHEN p_line = 1 THEN 1 ELSE 2 END")),
    "loop": (IS_PENDING, "FOR i IN 1..3 LOOP " + UPDATE("pending_count = pending_count - 1") + " END LOOP;"),
    "greatest_time": (IS_RECENT, UPDATE("acted_at = greatest(acted_at, now())")),
    "scaled_interval": (IS_RECENT, UPDATE("acted_at = now() + p_mw * interval '1 second'")),
    "constant_interval": (IS_RECENT, UPDATE("acted_at = now() + 5 * interval '1 second'")),
    "extended_time": (IS_RECENT, UPDATE("acted_at = acted_at + interval '10 seconds'")),
    "event_time": (IS_RECENT, UPDATE("acted_at = event_time()")),
}


def check_retry(case: Case) -> None:
    condition, statement = VARIANTS[case.arguments[0] if case.arguments else "greatest"]
    scenario = RetryScenario(
        case, PARENT.format(condition, ONE_SIBLING), ADD_RELIEF + ("" if case.is_control else statement)
    )
    scenario.fail_child({}, {1: 50})
    scenario.publish_samples(10, {})
    expect_equal("shed MW by line", scenario.read_relief(), {1: 50, 2: 50})


run_case(check_retry)

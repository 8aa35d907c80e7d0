"""A failed child is retried while the overload lasts, also without a proof for its amount or a sibling's write.

Trigger:  the child of line 2 fails because its site is cut off. `sum` (default): the action debits the sum of all
          excesses, and passes each line's to a child that only stores it. Both excesses then grow.
          `sibling`: the action tests a counter, from which each child subtracts a value that it reads from a table.
Expected: line 2 sheds the committed 50 MW.
Got:      it does not shed. `sum`: it aborts with `stale_reading`. `sibling`: that write counts as an operator's block.
Control:  `sum`: the excesses stay. `sibling`: each child subtracts a constant.
"""

import sys
from pathlib import Path

from harness import Case, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import RetryScenario

PARENT = """
IF (SELECT pending_count FROM scheme WHERE site = 0) > 0 THEN RETURN; END IF;
UPDATE scheme SET pending_count = 2000 WHERE site = 0;
SELECT sum(excess) INTO v_total FROM flow WHERE site = 0;
UPDATE reserve SET mw = mw - v_total WHERE site = 0 AND line = 0;
FOR v_line, v_mw IN SELECT line, excess FROM flow WHERE site = 0 LOOP
    PERFORM trigger_transaction(shed(v_line, v_mw));
END LOOP;"""
CHILD = """
UPDATE relief SET mw = p_mw WHERE site = p_line AND line = p_line;
UPDATE scheme SET pending_count = pending_count - {} WHERE site = 0;"""


def check_retry(case: Case) -> None:
    variant = "control" if case.is_control else (case.arguments or ["sum"])[0]
    subtrahend = "(SELECT mw FROM reserve WHERE site = 0 AND line = 5)" if variant == "sibling" else "1000"
    scenario = RetryScenario(case, PARENT, CHILD.format(subtrahend))
    scenario.fail_child({1: 20, 2: 50}, {1: 20})
    scenario.publish_samples(5, {1: 21, 2: 51} if variant == "sum" else {1: 20, 2: 50})
    expect_equal("shed MW by line", scenario.read_relief(), {1: 20, 2: 50})


run_case(check_retry)

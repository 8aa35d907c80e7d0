"""A failed child whose amount is a part of its parent's debit is retried while the overload lasts.

Trigger:  the parent debits an excess of 50. Its children store a command, and fail because their site is cut off.
          `split` (default): each of two feeders gets the excess divided by their count; the excess is then 40.
          `split_larger`: it is then 52. `clamp`: the child gets the excess, which an IF limits to 100; it is then 60.
          `branch`: an IF computes and debits the amount, and the child is triggered after it; the excess is then 60.
Expected: the commands have the smaller of the committed and the present amount.
Got:      no command. Each retry aborts with `stale_reading`, and the debit stays.
Control:  the excess stays at 50.
"""

import sys
from pathlib import Path

from harness import Case, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import RetryScenario

READ = "SELECT excess INTO v_mw FROM flow WHERE site = 0 AND line = 2;"
DEBIT = "UPDATE reserve SET mw = mw - v_mw WHERE site = 0 AND line = 0;"
TRIGGER = "PERFORM trigger_transaction(shed(2, v_mw));"
SPLIT = f"""{READ} {DEBIT}
SELECT count(*) INTO v_total FROM reserve WHERE site = 0 AND line >= 4;
FOR v_line IN 2..3 LOOP PERFORM trigger_transaction(shed(v_line, v_mw / v_total)); END LOOP;"""
VARIANTS = {
    "split": (SPLIT, 40, {2: 20, 3: 20}),
    "split_larger": (SPLIT, 52, {2: 25, 3: 25}),
    "clamp": (f"{READ} {DEBIT} IF v_mw > 100 THEN v_mw := 100; END IF; {TRIGGER}", 60, {2: 50}),
    "branch": (f"{READ} IF v_mw > 0 THEN v_mw := v_mw * 2; {DEBIT} END IF; {TRIGGER}", 60, {2: 100}),
}


def check_retry(case: Case) -> None:
    parent, excess, expected = VARIANTS[case.arguments[0] if case.arguments else "split"]
    if case.is_control:
        excess, expected = 50, {2: 25, 3: 25} if parent == SPLIT else expected
    scenario = RetryScenario(case, parent, "INSERT INTO command VALUES (2, p_line, p_mw);")
    scenario.fail_child({2: 50}, {})
    scenario.publish_samples(10, {2: excess})
    expect_equal("MW by breaker", dict(scenario.run_sql("SELECT breaker, mw FROM command")), expected)


run_case(check_retry)

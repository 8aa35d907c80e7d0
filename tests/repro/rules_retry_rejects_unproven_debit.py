"""A failed child is retried when an overload grows, also if its parent's debit has a decimal factor.

Trigger:  the action debits a function of the excess as in VARIANTS (default: `margin`), and passes the excess to a
          child that stores a command. The child's site is cut off once. The excess then rises from 50 to 60.
Expected: the child commits with 50.
Got:      every retry aborts with stale_reading, because the debit is not known to be monotonic in the excess.
Control:  the debit is `v_mw * 11 / 10`.
"""

import sys
from pathlib import Path

from harness import Case, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import RetryScenario

PARENT = """
SELECT excess INTO v_mw FROM flow WHERE site = 0 AND line = 2;
UPDATE reserve SET mw = mw - ({}) WHERE site = 0 AND line = 0;
PERFORM trigger_transaction(shed(2, v_mw));"""
CHILD = "INSERT INTO command VALUES (2, p_line, p_mw);"
VARIANTS = {
    "margin": "v_mw * 1.1",
    "rounded_margin": "ceil(v_mw * 1.1)::bigint",
}


def check_retry(case: Case, variants: dict[str, str] = VARIANTS) -> None:
    debit = "v_mw * 11 / 10" if case.is_control else variants[(case.arguments or list(variants))[0]]
    scenario = RetryScenario(case, PARENT.format(debit), CHILD)
    scenario.fail_child({2: 50}, {})
    scenario.publish_samples(10, {2: 60})
    expect_equal("commands", scenario.run_sql("SELECT breaker, mw FROM command"), [(2, 50)])


if __name__ == "__main__":
    run_case(check_retry)

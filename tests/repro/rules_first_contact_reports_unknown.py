"""Without a fault, no child is reported as outcome_unknown.

Trigger:  in simulated time, a firing with a deadline of 8 ms is handed to a site with which its source has no session.
Expected: its home records the only outcome.
Got:      the handshake outlasts the time limit, so the source reports outcome_unknown first.
Control:  a query has opened the sessions.
"""

import subprocess

from harness import Case, PromiseBroken, run_case


def check_outcomes(case: Case) -> None:
    suffix = "AtAContact" if case.is_control else "AtTheFirstContact"
    command = [
        case.build / "tests/engine_test",
        "--gtest_also_run_disabled_tests",
        f"--gtest_filter=HandoffNoticeTest.*{suffix}",
    ]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert "[ RUN      ]" in result.stdout, result
    if result.returncode != 0:
        assert "kOutcomeUnknown" in result.stdout, result
        raise PromiseBroken("a child was reported as outcome_unknown")


run_case(check_outcomes)

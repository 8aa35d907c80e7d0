"""Every transaction has its answer, and no lock, by its deadline + 20 ms.

Trigger:  scripted faults in simulated time that outlast the time that a deadline reserves. They are kKnownMisses in
          tests/engine/fault_sweep_test.cpp.
Expected: each script passes.
Got:      a late lock release, or outcome_unknown despite a quorum.
Control:  the scripts whose faults the reserve covers.
"""

import re
import subprocess

from harness import Case, PromiseBroken, run_case


def run_engine_tests(case: Case, test_filter: str) -> None:
    """Raise PromiseBroken if a test that matches `test_filter` fails, even a disabled one."""
    command = [case.build / "tests/engine_test", "--gtest_also_run_disabled_tests", f"--gtest_filter={test_filter}"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert "[ RUN      ]" in result.stdout, result
    if result.returncode != 0:
        failed_names = re.findall(r"FAILED .*?(\w+) \(\d+ ms\)", result.stdout)
        assert failed_names, result
        raise PromiseBroken(f"failed tests: {', '.join(failed_names)}")


def check_scripts(case: Case) -> None:
    prefix = "Scripts" if case.is_control else "DISABLED_KnownMisses"
    run_engine_tests(case, f"{prefix}/FaultSweepTest.*")


if __name__ == "__main__":
    run_case(check_scripts)

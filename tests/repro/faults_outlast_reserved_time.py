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


def check_scripts(case: Case) -> None:
    prefix = "Scripts" if case.is_control else "DISABLED_KnownMisses"
    command = [
        case.build / "tests/engine_test",
        "--gtest_also_run_disabled_tests",
        f"--gtest_filter={prefix}/FaultSweepTest.*",
    ]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert "[ RUN      ]" in result.stdout, result
    if result.returncode != 0:
        failed_names = sorted(set(re.findall(r"FAILED .* GetParam\(\) = (\w+)", result.stdout)))
        assert failed_names, result
        raise PromiseBroken(f"scripts that miss the time limit: {', '.join(failed_names)}")


run_case(check_scripts)

"""Every transaction has its answer, and no lock, by its deadline + 20 ms.

Trigger: simulator seeds whose faults outlast the time that a deadline reserves. A seed identifies a run only on the
same code, so after a change of the engine, search for failing seeds again before calling the bug fixed.
Expected: each seed passes.
Got: a late answer or lock release, or outcome_unknown despite a quorum.
Control: other seeds.
"""

import subprocess

from harness import Case, PromiseBroken, run_case

FAILING_SEEDS = [("standard", 83001445), ("standard", 83015988), ("standard", 83019149)]
CONTROL_SEEDS = [("standard", 1), ("partitions", 1)]


def check_seeds(case: Case) -> None:
    failures = []
    for variant, seed in CONTROL_SEEDS if case.is_control else FAILING_SEEDS:
        command = [case.build / "bin/firmdb-sim", "--variant", variant, "--seeds", str(seed)]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            assert f"seed {seed}: P2." in result.stdout + result.stderr, result
            failures.append(f"{variant} {seed}")
    if failures:
        raise PromiseBroken(f"seeds that miss the time limit: {', '.join(failures)}")


run_case(check_seeds)

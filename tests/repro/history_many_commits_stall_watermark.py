"""Over 65,536 commits that a lost site never acknowledged stop the other sites' garbage collection.

Trigger:  in simulated time, 66,000 transactions have the vote of site 3 when it stops, and commit afterwards.
Expected: once idle, a healthy site drops the blocks of later transactions.
Got:      it keeps them until site 3 returns, because a watermark lists at most 65,536 open blocks.
Control:  1,200 transactions.
"""

import subprocess

from harness import Case, PromiseBroken, run_case


def check_collection(case: Case) -> None:
    name = "UnacknowledgedCommits*" if case.is_control else "DISABLED_MoreCommits*"
    command = [case.build / "tests/engine_test", "--gtest_also_run_disabled_tests"]
    result = subprocess.run(
        [*command, f"--gtest_filter=LostSiteWatermarkTest.{name}"], capture_output=True, text=True, check=False
    )
    assert "[ RUN      ]" in result.stdout, result
    if result.returncode != 0:
        assert "firmdb_voted_blocks" in result.stdout, result
        raise PromiseBroken("site 1 keeps the blocks of later transactions")


run_case(check_collection)

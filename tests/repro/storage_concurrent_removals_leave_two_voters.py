"""Two concurrent `replica remove` commands bypass the minimum of three running voters.

docs/operations.md, "Changing replicas": "A change leaves 3 to 5 voters, or 2 after the removal of a stopped one."

Trigger: a site has four running voters, and `replica remove` starts for two of them at the same time.
Expected: one command succeeds and the other is refused, as when they run in sequence.
Got: both succeed and tell the operator to erase the directory. The site has two voters, and stops if either fails.
Control: the second command starts when the first has ended.
"""

import support
from checkers.storage_support import format_node, start_resizable_cluster
from harness import expect_equal, run_case

ROUND_COUNT = 8


def check_removals(case):
    cluster = start_resizable_cluster(case, [4], "preallocated_log_bytes = 4194304\n" + support.LONG_TIMEOUTS)
    for round_index in range(2 if case.is_control else ROUND_COUNT):
        followers = [node for node, role in cluster.get_roles().items() if role == "follower"][:2]
        commands = []
        for node in followers:
            commands.append(cluster.spawn_command("remove", "replica", "remove", format_node(node)))
            if case.is_control:
                commands[-1].wait(30)
        removed = [node for node, command in zip(followers, commands, strict=True) if command.wait(30) == 0]
        voter_count = sum(role in ("leader", "follower", "lagging") for role in cluster.get_roles().values())
        expect_equal(f"successful removals and voters in round {round_index}", (len(removed), voter_count), (1, 3))
        cluster.change_replicas("add", *removed).check_returncode()
        assert cluster.wait_until_healthy()


if __name__ == "__main__":
    run_case(check_removals)

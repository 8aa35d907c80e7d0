"""docs/operations.md, Changing replicas: "`firmdb up` and `firmdb node --host` start and stop such nodes themselves."

Trigger:  a site was added after the supervisor of a host had started. Later a replica of that site is moved to that
          host. With the argument `up`, the supervisor is `firmdb up`.
Expected: the supervisor starts the node, and the move ends.
Got:      it ignores every node of that site, and prints nothing. The command fails after 15 s.
Control:  the supervisor has started with the site in its file.
"""

from checkers.cluster_support import ShardedCluster
from harness import Case, PromiseBroken, run_case

SUPERVISED_HOST = "127.0.0.1"
OTHER_HOST = "127.0.0.2"
ADDED_NODES = ["3.0", "3.1", "3.2"]


def check_move(case: Case) -> str:
    cluster = ShardedCluster(case, [1, 1, 1], [1, 1, 1])
    cluster.addresses = {node: f"{OTHER_HOST}:{7700 + index}" for index, node in enumerate(ADDED_NODES)}
    is_up = "up" in case.arguments
    arguments = ["up", "--gateway-port", 0, "--dashboard-port", 0] if is_up else ["node", "--host", SUPERVISED_HOST]
    if not case.is_control:
        cluster.spawn_command("supervisor", *arguments)
        cluster.require_ready()
    cluster.nodes += ADDED_NODES
    cluster.write_file()
    if case.is_control:
        cluster.spawn_command("supervisor", *arguments)
    if not (case.is_control and is_up):
        cluster.spawn_command("other_supervisor", "node", "--host", OTHER_HOST)
    cluster.require_ready()

    cluster.nodes.append("3.3")
    cluster.write_file()
    result = cluster.run_command("replica", "move", "3.0", "3.3")
    if result.returncode != 0:
        raise PromiseBroken(f"the supervisor has not started 3.3: {result.stderr.splitlines()[-1]}")
    return "the supervisor has started 3.3"


run_case(check_move)

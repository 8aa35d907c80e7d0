"""docs/operations.md, Changing replicas: run one command, and continue "when the command has ended".

Trigger:  a site has five voters, and two die together, as with the loss of a center that has two. The operator moves
          the first of them to a new machine.
Expected: the command ends, or refuses and names the remedy.
Got:      it prints for ever that it waits for the other dead voter "to catch up". The manual's way out, removing the
          new node, is refused. Only journal/membership.md says that a second command may remove that voter.
Control:  one voter dies.
"""

import subprocess

from checkers.cluster_support import ShardedCluster
from harness import Case, PromiseBroken, run_case

TIMEOUT_SECONDS = 40


def check_move(case: Case) -> str:
    cluster = ShardedCluster(case, [1], [5])
    cluster.start_all()
    cluster.kill_nodes(*(["0.3"] if case.is_control else ["0.3", "0.4"]))
    cluster.nodes.append("0.5")
    cluster.write_file()
    cluster.start_nodes("0.5")
    command = cluster.spawn_command("move", "replica", "move", "0.3", "0.5")
    try:
        exit_code = command.wait(TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired as error:
        last_line = cluster.read_log("move").splitlines()[-1]
        cancellation = cluster.run_command("replica", "remove", "0.5").stderr.strip()
        raise PromiseBroken(f"after {TIMEOUT_SECONDS} s: {last_line} The cancellation says: {cancellation}") from error
    last_line = cluster.read_log("move").splitlines()[-1]
    if exit_code != 0 and "replica remove" not in last_line:
        raise PromiseBroken(f"the move failed without a remedy: {last_line}")
    return last_line


run_case(check_move)

"""docs/operations.md: `firmdb status` asks every node, and exits with 0 only if each is a leader or a follower.

Trigger:  a site is added, and the copy of the cluster file on the monitoring machine is not replaced. A follower of
          that site then dies.
Expected: an exit code other than 0. `backup`, `site recover` and `upgrade finalize` all refuse that file.
Got:      "healthy", without a word on the fourth site. Maintenance waits for exactly this answer, and the restart of
          another replica then stops the site.
Control:  the copy is current.
"""

import signal
import time

from checkers.cluster_support import ShardedCluster
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = "CREATE TABLE feeder (site int PRIMARY KEY, load_kw int) WITH (site_column = site)"
ADDED_NODES = ["3.0", "3.1", "3.2"]


def check_status(case: Case) -> str:
    cluster = ShardedCluster(case, [1, 1, 1], [1, 1, 1])
    monitor_file = cluster.write_file(cluster.root / "monitor.toml")
    cluster.start_all()
    cluster.connect_client().apply_definitions(SCHEMA)
    cluster.nodes += ADDED_NODES
    cluster.start_nodes(*ADDED_NODES, file=cluster.write_file(cluster.root / "added.toml"))
    time.sleep(2)
    cluster.write_file()
    if case.is_control:
        cluster.write_file(monitor_file)
    assert wait_until(lambda: cluster.get_status()["exit_code"] == 0, 40)

    dead_node, restarted_node = [node for node, role in cluster.get_roles().items() if role == "follower"]
    cluster.kill_nodes(dead_node)
    time.sleep(4)
    assert cluster.get_status()["exit_code"] == 3
    if not wait_until(lambda: cluster.get_status(monitor_file)["exit_code"] == 0, 15):
        return f"status reports: {cluster.get_status(monitor_file)['problems'][:1]}"
    cluster.kill_nodes(restarted_node, signal_number=signal.SIGTERM)
    cluster.start_nodes(restarted_node)
    time.sleep(4)
    raise PromiseBroken(
        f"status is healthy while {dead_node} is dead; after the restart of {restarted_node}, the cluster is "
        f"{cluster.get_status()['health']}"
    )


run_case(check_status)

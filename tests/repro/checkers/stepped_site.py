"""A cluster in which one site's clock was once ahead."""

import time

from checkers.clock_offset import set_clock_offset
from checkers.cluster_support import ShardedCluster
from harness import Case

STEP_SECONDS = 8 * 3600


def start_stepped_cluster(case: Case, site: int) -> ShardedCluster:
    """Starts three sites with the table `ledger`. Unless `case` is the control, `site` is ahead for two seconds."""
    cluster = ShardedCluster(case, [1, 1, 1], [1, 1, 1])
    node = f"{site}.0"
    cluster.start_nodes(*(f"{other}.0" for other in range(3) if other != site))
    cluster.processes[node] = cluster.spawn_command(node, "node", "--node", node, env=set_clock_offset(cluster.root, 0))
    cluster.require_ready()
    with cluster.connect_client() as client:
        client.apply_definitions("CREATE TABLE ledger (site int PRIMARY KEY) WITH (site_column = site)")
    set_clock_offset(cluster.root, 0 if case.is_control else STEP_SECONDS)
    time.sleep(2)
    set_clock_offset(cluster.root, 0)
    time.sleep(4)
    return cluster

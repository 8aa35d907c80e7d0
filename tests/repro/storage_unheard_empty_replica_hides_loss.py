"""A survivor that hears only one of two emptied replicas serves its stale log, and no site detects the lost commit.

Trigger:  one follower of site 1 is cut from every node, and misses a cross-site commit. The other two replicas lose
          their
          disks and start empty. The survivor's link to one of them is repaired first, and site 1 is cut from the other
          sites. It takes 100 local writes, and then all links are repaired.
Expected: site 1 waits for its neighbors, and then stops as rolled_back.
Got:      it serves at once. After the repair, the cluster is healthy and has the commit at site 0 only.
Control:  the survivor's links to both replicas are repaired together.
"""

import shutil
import signal
import time

from harness import Case, expect_equal, run_case

SETTINGS = "preallocated_log_bytes = 4096\n[replication]\nmin_election_timeout_ms = 300\ndisk_stall_timeout_ms = 5000\n"


def check_commit(case: Case) -> str:
    cluster = case.start_cluster(settings=SETTINGS)
    nodes = cluster.get_site_nodes(1)
    other_nodes = [node for node in cluster.nodes if node[0] != 1]
    client = cluster.connect_client()
    client.apply_definitions("CREATE TABLE t (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)")
    time.sleep(1)
    survivor = (1, (cluster.find_leader(1)[1] + 1) % 3)
    peers = [node for node in nodes if node != survivor]
    cluster.cut_links([survivor], peers + other_nodes)
    time.sleep(0.5)
    client.execute_sql("INSERT INTO t VALUES (0, -1), (1, -1)", timeout=10)
    time.sleep(1)

    cluster.kill_nodes(*peers)
    for node in peers:
        shutil.rmtree(cluster.get_data_directory(node))
    # No heartbeat may pass while the rules are replaced.
    cluster.signal_nodes(signal.SIGSTOP, *other_nodes)
    cluster.repair_links()
    cluster.cut_links(nodes, other_nodes)
    cluster.signal_nodes(signal.SIGCONT, *other_nodes)
    if not case.is_control:
        cluster.cut_links([survivor], [peers[1]])
    cluster.start_nodes(*peers)
    time.sleep(5)
    print("note: roles before the repair:", {node: role for node, role in cluster.get_roles().items() if node in nodes})
    try:
        local_client = cluster.connect_client(1)
        for key in range(100):
            local_client.execute_sql("INSERT INTO t VALUES (1, $1)", [key], timeout=5)
    except case.firmdb.Error as error:
        return f"site 1 does not serve: {error}"
    cluster.repair_links()
    time.sleep(5)
    print("note: roles after the repair:", cluster.get_roles())
    try:
        rows = cluster.connect_client().execute_sql("SELECT site FROM t WHERE id = -1 ORDER BY site", timeout=5).rows
    except case.firmdb.Error as error:
        return f"site 1 served at first, and then stopped: {error}"
    expect_equal("sites that have the acknowledged row", rows, [(0,), (1,)])
    return "both sites have the row"


def check_attempts(case: Case) -> str:
    """The survivor must win the election, which it does in about one attempt of three."""
    for _ in range(1 if case.is_control else 8):
        result = check_commit(case)
        case.clusters[-1].repair_links()
        case.clusters[-1].close()
    return result


run_case(check_attempts)

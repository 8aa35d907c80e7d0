"""The directories that a site was moved away from stay verified, so a return to them is not recognized.

Trigger:  site 1 moves to other disks one replica at a time, and commits a cross-site row. It then starts on the old
          disks, while its links are cut. With `client`, the client that committed the row keeps running.
Expected: it serves the acknowledged row, or nothing.
Got:      it commits a read that lacks the row.
Control:  the old directories are marked as copies with `cp STATUS s && mv s STATUS`.
"""

import shutil
import time

from harness import Case, expect_equal, run_case

SETTINGS = "preallocated_log_bytes = 4096\n[replication]\nmin_election_timeout_ms = 300\ndisk_stall_timeout_ms = 5000\n"


def check_old_disks(case: Case) -> str:
    cluster = case.start_cluster(settings=SETTINGS)
    nodes = cluster.get_site_nodes(1)
    client = cluster.connect_client(1)
    client.apply_definitions("CREATE TABLE t (site int PRIMARY KEY) WITH (site_column = site)")
    for node in nodes:
        cluster.kill_nodes(node)
        old_directory = cluster.get_data_directory(node).rename(cluster.root / f"old{node[1]}")
        shutil.copytree(old_directory, cluster.get_data_directory(node))
        cluster.start_nodes(node)
        assert cluster.wait_until_healthy()
    time.sleep(1)
    changes = client.follow_changes(raise_on_silence=False)
    client.execute_sql("INSERT INTO t VALUES (0), (1)", timeout=10)
    time.sleep(1)

    cluster.kill_nodes(*nodes)
    for node in nodes:
        directory = cluster.get_data_directory(node)
        shutil.rmtree(directory)
        (cluster.root / f"old{node[1]}").rename(directory)
        if case.is_control:
            shutil.copy(directory / "STATUS", directory / "s").rename(directory / "STATUS")
    cluster.cut_links(nodes, [node for node in cluster.nodes if node[0] != 1])
    cluster.start_nodes(*nodes)
    time.sleep(4)
    try:
        reader = client if "client" in case.arguments else cluster.connect_client(1)
        rows = reader.execute_sql("SELECT site FROM t WHERE site = 1", timeout=2).rows
    except case.firmdb.Error as error:
        return f"site 1 does not serve: {error}"
    try:
        while changes.read_record(1):
            pass
    except case.firmdb.InvalidRequestError as error:
        print("note: the first client has noticed the rollback:", error)
    expect_equal("acknowledged rows of site 1", rows, [(1,)])
    return "site 1 has the row"


run_case(check_old_disks)

"""Two replicas on the disks from before a move exclude the replica that has the current log.

Trigger:  a stopped site moves to copies of its directories, and commits 20 rows. At a restart, two replicas start
          on the old disks. With `one_disk`, only one does, and another was down while the site waited for a neighbor.
Expected: the site continues from the longest log, or serves nothing.
Got:      it serves without the rows, or stops as rolled_back, and the status says to empty the current directory.
Control:  only one replica has files from before the move.
"""

import shutil
import time

from harness import Case, PromiseBroken, expect_equal, run_case

SETTINGS = "preallocated_log_bytes = 4096\n[replication]\nmin_election_timeout_ms = 300\ndisk_stall_timeout_ms = 5000\n"


def check_rows(case: Case) -> None:
    has_one_disk = "one_disk" in case.arguments
    cluster = case.start_cluster(site_count=3 if has_one_disk else 1, settings=SETTINGS)
    nodes = cluster.get_site_nodes(0)
    with cluster.connect_client() as client:
        client.apply_definitions("CREATE TABLE t (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)")
    time.sleep(1)
    cluster.kill_nodes(*nodes)
    for node in nodes:
        directory = cluster.get_data_directory(node)
        shutil.copytree(directory.rename(cluster.root / f"old{node[1]}"), directory)
    if has_one_disk:
        cluster.cut_links(nodes, cluster.get_site_nodes(2))
    cluster.start_nodes(*nodes)
    time.sleep(3)
    if has_one_disk and not case.is_control:
        cluster.kill_nodes(nodes[2])
    cluster.repair_links()
    time.sleep(2)
    with cluster.connect_client() as client:
        for key in range(20):
            client.execute_sql("INSERT INTO t VALUES (0, $1)", [key], timeout=10)
    time.sleep(1)

    cluster.kill_nodes(*(node for node in nodes if node in cluster.processes))
    for node in nodes[1:2] if has_one_disk or case.is_control else nodes[1:]:
        shutil.rmtree(cluster.get_data_directory(node))
        (cluster.root / f"old{node[1]}").rename(cluster.get_data_directory(node))
    cluster.start_nodes(*nodes)
    time.sleep(5)
    status = cluster.run_command("status").stdout
    print("note:", [line for line in status.splitlines() if "empty directory" in line or line.startswith("0.")])
    try:
        rows = cluster.connect_client().execute_sql("SELECT count(*) FROM t WHERE site = 0", timeout=2).rows
    except case.firmdb.Error as error:
        if any("node 0.0" in line and "empty directory" in line for line in status.splitlines()):
            raise PromiseBroken(f"the only current directory is reported as foreign: {error}") from None
        return
    expect_equal("acknowledged rows", rows, [(20,)])


run_case(check_rows)

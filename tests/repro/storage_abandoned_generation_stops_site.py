"""An abandoned directory of a higher generation stops its site, and the status advises erasing the intact majority.

Trigger:  the cluster is copied, is later moved twice to copies of its directories, and then returns to the first
          copies.
          It commits 20 rows. At a restart, one replica has the directory that was set aside at the return.
Expected: that replica is refused, and the other two serve.
Got:      none serves. The status says that this replica "has later commits: keep it, and replace or erase theirs".
Control:  that replica has the first copy, which is merely old.
"""

import shutil
import time

from harness import Case, Cluster, PromiseBroken, expect_equal, run_case

SCHEMA = "CREATE TABLE t (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
SETTINGS = "preallocated_log_bytes = 4096\n[replication]\nmin_election_timeout_ms = 300\ndisk_stall_timeout_ms = 5000\n"


def run_and_insert(cluster: Cluster, keys: range) -> None:
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    with cluster.connect_client() as client:
        for key in keys:
            client.execute_sql("INSERT INTO t VALUES (0, $1)", [key])


def check_rows(case: Case) -> None:
    site_count = 3 if "three_sites" in case.arguments else 1
    cluster = case.start_cluster(site_count=site_count, settings=SETTINGS)
    data = cluster.root / "data"
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA)
    cluster.kill_nodes(*cluster.nodes)
    copies = shutil.copytree(data, cluster.root / "copies")

    run_and_insert(cluster, range(200))
    for move_index in range(2):
        cluster.kill_nodes(*cluster.nodes)
        shutil.copytree(data.rename(cluster.root / f"moved{move_index}"), data)
        run_and_insert(cluster, range(200 + move_index, 201 + move_index))
        time.sleep(0.5)
    cluster.kill_nodes(*cluster.nodes)
    abandoned = data.rename(cluster.root / "abandoned")
    shutil.copytree(copies, data)

    run_and_insert(cluster, range(1000, 1020))
    node = (0, (cluster.find_leader(0)[1] + 1) % 3)
    directory = cluster.get_data_directory(node)
    restarted_nodes = [node] if "running" in case.arguments else cluster.get_site_nodes(0)
    cluster.kill_nodes(*restarted_nodes)
    shutil.rmtree(directory)
    ((copies if case.is_control else abandoned) / directory.name).rename(directory)
    cluster.start_nodes(*restarted_nodes)
    time.sleep(5)
    status = cluster.run_command("status")
    print(status.stdout)
    expect_equal("exited intact nodes", set(cluster.get_exited_nodes()) - {node}, set())
    if status.returncode == 4 or "is ignored" in status.stdout:
        raise PromiseBroken(
            f"site 0 does not serve; the status advises erasing the others: {'erase theirs' in status.stdout}"
        )
    with cluster.connect_client() as client:
        rows = client.execute_sql(
            "SELECT count(*) FILTER (WHERE id < 1000), count(*) FILTER (WHERE id >= 1000) FROM t WHERE site = 0"
        ).rows
    expect_equal("abandoned and acknowledged row counts", rows, [(0, 20)])


run_case(check_rows)

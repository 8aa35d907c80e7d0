"""Marking a copy erases its branch, so one restored replica overwrites the intact majority.

Trigger:  the cluster is stopped and copied, runs on with four handovers, and is then returned to those copies as the
          manual describes. It commits 20 rows. Later one replica's directory is restored from a snapshot of the
          abandoned
          period, and marked as a copy as the manual describes. Site 0 restarts. With `running`, only that replica does.
          With `zeroed`, STATUS is corrupt instead. `three_sites` adds two sites.
Expected: the node is refused or replaces its log, and the site has the 20 rows and no abandoned one.
Got:      the site serves the abandoned rows, and the acknowledged ones are gone from all disks.
Control:  the same directory is not marked.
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
    for _ in range(4):
        cluster.run_command("transfer-leadership", "--site", "0").check_returncode()
    cluster.kill_nodes(*cluster.nodes)
    abandoned = data.rename(cluster.root / "abandoned")
    shutil.copytree(copies, data)

    run_and_insert(cluster, range(1000, 1020))
    node = (0, (cluster.find_leader(0)[1] + 1) % 3)
    directory = cluster.get_data_directory(node)
    restarted_nodes = [node] if "running" in case.arguments else cluster.get_site_nodes(0)
    cluster.kill_nodes(*restarted_nodes)
    shutil.rmtree(directory)
    (abandoned / directory.name).rename(directory)
    if not case.is_control:
        (directory / "STATUS").write_text("\0" * 40 if "zeroed" in case.arguments else "unverified\n")
    cluster.start_nodes(*restarted_nodes)
    time.sleep(5)
    status = cluster.run_command("status")
    print(status.stdout)
    expect_equal("exited intact nodes", set(cluster.get_exited_nodes()) - {node}, set())
    if status.returncode == 4 or "is ignored" in status.stdout:
        raise PromiseBroken("site 0 has no leader, or the other sites ignore it")
    with cluster.connect_client() as client:
        rows = client.execute_sql(
            "SELECT count(*) FILTER (WHERE id < 1000), count(*) FILTER (WHERE id >= 1000) FROM t WHERE site = 0"
        ).rows
    expect_equal("abandoned and acknowledged row counts", rows, [(0, 20)])


run_case(check_rows)

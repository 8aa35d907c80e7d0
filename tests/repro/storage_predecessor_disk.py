"""A minority that restarts from an old disk loses no commit.

Trigger: a cluster is stopped, wholly erased and created again, as for a restore. The new cluster commits rows. The
site then restarts, with one replica on an old copy of its own directory from before the erasure. The two other
replicas are intact.
Expected: that node is refused or catches up, and the rows stay.
Got: it is elected for its higher term, and the intact majority crashes or adopts the erased cluster's data.
Control: the old copy is one of the new cluster.
"""

import os
import shutil
import time

from harness import Case, expect_equal, run_case, wait_until

SCHEMA = "CREATE TABLE t (site int, id int, body text, PRIMARY KEY (site, id)) WITH (site_column = site)"


def check_old_disk(case: Case) -> None:
    cluster = case.start_cluster(
        site_count=1, settings="preallocated_log_bytes = 4194304\n[replication]\ncheckpoint_log_bytes = 1048576\n"
    )
    node, old_copy = (0, 2), cluster.root / "old_copy"

    def copy_directory() -> None:
        cluster.kill_nodes(node)
        shutil.copytree(cluster.get_data_directory(node), old_copy)
        cluster.start_nodes(node)
        assert cluster.wait_until_healthy()

    def insert_rows(keys: range) -> None:
        with cluster.connect_client() as client:
            client.apply_definitions(SCHEMA)
            for key in keys:
                client.execute_sql("INSERT INTO t VALUES (0, $1, $2)", [key, os.urandom(5000).hex()], criticality=15)

    def read_keys() -> list | None:
        try:
            with cluster.connect_client(request_timeout=2) as client:
                return client.execute_sql("SELECT min(id), count(*) FROM t", timeout=1).rows
        except case.firmdb.Error:
            return None

    for _ in range(20):
        cluster.run_command("transfer-leadership", "--site", "0")
    insert_rows(range(300))
    if not case.is_control:
        copy_directory()
    cluster.kill_nodes(*cluster.nodes)
    shutil.rmtree(cluster.root / "data")

    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    if case.is_control:
        copy_directory()
    insert_rows(range(1000, 1020))
    cluster.kill_nodes(*cluster.nodes)
    shutil.rmtree(cluster.get_data_directory(node))
    old_copy.rename(cluster.get_data_directory(node))
    cluster.start_nodes(*cluster.nodes)
    time.sleep(3)
    cluster.run_command("transfer-leadership", "--site", "0")
    wait_until(read_keys, 10)
    expect_equal(f"least key and row count (exited: {cluster.get_exited_nodes()})", read_keys(), [(1000, 20)])


run_case(check_old_disk)

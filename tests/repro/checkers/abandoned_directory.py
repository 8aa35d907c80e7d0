"""A cluster returns to copies of its directories, and one replica later restarts on an abandoned one."""

import shutil
import time
from collections.abc import Callable

from harness import Case, Cluster, PromiseBroken, expect_equal

SCHEMA = "CREATE TABLE t (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
SETTINGS = "preallocated_log_bytes = 4096\n[replication]\nmin_election_timeout_ms = 300\ndisk_stall_timeout_ms = 5000\n"


def run_and_insert(cluster: Cluster, keys: range) -> None:
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    with cluster.connect_client() as client:
        for key in keys:
            client.execute_sql("INSERT INTO t VALUES (0, $1)", [key])


def transfer_leadership(cluster: Cluster) -> None:
    for _ in range(4):
        cluster.run_command("transfer-leadership", "--site", "0").check_returncode()


def check_rows(
    case: Case,
    advance_history: Callable[[Cluster], None],
    uses_copy: bool,
    status_text: str | None = None,
) -> None:
    """`advance_history` runs in the period that is abandoned.

    With `uses_copy`, the replica restarts on its copy instead. `status_text` replaces the directory's STATUS.
    """
    site_count = 3 if "three_sites" in case.arguments else 1
    cluster = case.start_cluster(site_count=site_count, settings=SETTINGS)
    data = cluster.root / "data"
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA)
    cluster.kill_nodes(*cluster.nodes)
    copies = shutil.copytree(data, cluster.root / "copies")

    run_and_insert(cluster, range(200))
    advance_history(cluster)
    cluster.kill_nodes(*cluster.nodes)
    abandoned = data.rename(cluster.root / "abandoned")
    shutil.copytree(copies, data)

    run_and_insert(cluster, range(1000, 1020))
    node = (0, (cluster.find_leader(0)[1] + 1) % 3)
    directory = cluster.get_data_directory(node)
    restarted_nodes = [node] if "running" in case.arguments else cluster.get_site_nodes(0)
    cluster.kill_nodes(*restarted_nodes)
    shutil.rmtree(directory)
    ((copies if uses_copy else abandoned) / directory.name).rename(directory)
    if status_text is not None:
        (directory / "STATUS").write_text(status_text)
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

"""A minority that restarts from a wrong disk loses no commit.

Trigger:  one follower restarts on its own directory from before the cluster was erased and created
          again (or on that of a test cluster with the same name). Both logs are in the same term,
          as is usual for young clusters, and the foreign one is shorter. The others keep running.
Expected: the node is refused, or replaces its log.
Got:      the positions match, so it keeps the foreign entries and appends the new ones. Status is
          healthy. After a planned handover, the site serves rows that it never committed, and
          lacks acknowledged ones. In other attempts the node aborts in vote_store.cpp.
Control:  the follower restarts on an empty directory.
"""

import shutil

from harness import Case, Cluster, expect_equal, run_case

SCHEMA = "CREATE TABLE t (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
MAX_ATTEMPT_COUNT = 10
SETTINGS = "preallocated_log_bytes = 4096\n[replication]\nmin_election_timeout_ms = 300\ndisk_stall_timeout_ms = 5000\n"


def insert_rows(cluster: Cluster, keys: range) -> None:
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA)
        for key in keys:
            client.execute_sql("INSERT INTO t VALUES (0, $1)", [key])


def read_term(cluster: Cluster) -> str:
    return cluster.run_command("status").stdout.splitlines()[1].split()[2]


def start_on_foreign_disk(case: Case) -> Cluster | None:
    """Returns None if a chance election has changed the term, or the node did not rejoin."""
    cluster = case.start_cluster(site_count=1, settings=SETTINGS)
    insert_rows(cluster, range(5))
    old_term = read_term(cluster)
    cluster.kill_nodes(*cluster.nodes)
    old_data = (cluster.root / "data").rename(cluster.root / "old_data")

    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    insert_rows(cluster, range(1000, 1020))
    if read_term(cluster) == old_term:
        node = (0, (cluster.find_leader(0)[1] + 1) % 3)
        directory = cluster.get_data_directory(node)
        cluster.kill_nodes(node)
        shutil.rmtree(directory)
        if not case.is_control:
            (old_data / directory.name).rename(directory)
        cluster.start_nodes(node)
        if cluster.wait_until_healthy(3):
            cluster.run_command("transfer-leadership", "--site", "0", "--to", str(node[1]))
            return cluster
        print(f"node {node} did not rejoin: {cluster.read_log(node).splitlines()[-1]}")
        assert not case.is_control
    cluster.close()
    return None


def check_foreign_disk(case: Case) -> str:
    for _ in range(MAX_ATTEMPT_COUNT):
        if cluster := start_on_foreign_disk(case):
            with cluster.connect_client() as client:
                rows = client.execute_sql(
                    "SELECT count(*) FILTER (WHERE id < 1000), count(*) FILTER (WHERE id >= 1000) FROM t"
                ).rows
            expect_equal("foreign and acknowledged row counts", rows, [(0, 20)])
            return "the node has replaced its log"
    return "the node never rejoined"


run_case(check_foreign_disk)

"""One replica on a directory of an earlier release's cluster overwrites the intact majority.

Trigger:  a cluster of an earlier release ($FIRMDB_OLD_BUILD) is replaced by a new one with the same cluster file. At a
          later restart of site 0, one replica has its directory of the old cluster. With `running`, its peers keep
          running, and the result depends on who wins the election. `three_sites` adds two sites.
Expected: the node stays `recovering` with a warning, and the site keeps its 20 acknowledged rows.
Got:      the node migrates the directory and is elected. The site serves the old cluster's rows.
Control:  the old cluster ran the current build.
"""

import os
import shutil
import time
from pathlib import Path

from harness import Case, Cluster, PromiseBroken, expect_equal, run_case

SCHEMA = "CREATE TABLE t (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
SETTINGS = "[replication]\nmin_election_timeout_ms = 300\ndisk_stall_timeout_ms = 5000\n"


def run_and_insert(cluster: Cluster, keys: range) -> None:
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    script = cluster.root / "script.sql"
    script.write_text(SCHEMA + "".join(f";\nINSERT INTO t VALUES (0, {key})" for key in keys))
    cluster.run_command("sql", "-f", str(script)).check_returncode()


def check_rows(case: Case) -> None:
    cluster = case.create_cluster(site_count=3 if "three_sites" in case.arguments else 1, settings=SETTINGS)
    if not case.is_control:
        cluster.build = Path(os.environ["FIRMDB_OLD_BUILD"])
    run_and_insert(cluster, range(200))
    for _ in range(4):
        cluster.run_command("transfer-leadership", "--site", "0").check_returncode()
    cluster.kill_nodes(*cluster.nodes)
    old_data = (cluster.root / "data").rename(cluster.root / "old_data")

    cluster.build = case.build
    run_and_insert(cluster, range(1000, 1020))
    node = (0, (cluster.find_leader(0)[1] + 1) % 3)
    directory = cluster.get_data_directory(node)
    restarted_nodes = [node] if "running" in case.arguments else cluster.get_site_nodes(0)
    cluster.kill_nodes(*restarted_nodes)
    shutil.rmtree(directory)
    (old_data / directory.name).rename(directory)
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
    expect_equal("foreign and acknowledged row counts", rows, [(0, 20)])


run_case(check_rows)

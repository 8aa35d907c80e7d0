"""A rolled-back site overwrites its current files if they are put back one replica at a time.

Trigger:  a site is started from older copies and stops as `rolled_back`. The operator moves each replica's current
          directory back and restarts that node, one after the other, as in other maintenance.
Expected: a site that knows that it lacks commits does not overwrite a log that has them.
Got:      the rolled-back replicas still elect a leader, which replaces each returned log. The commit is gone
from all disks.
Control:  all three replicas stop before their directories are moved back.
"""

import shutil
import time

from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = "CREATE TABLE command (site int PRIMARY KEY) WITH (site_column = site)"


def check_commit(case: Case) -> None:
    cluster = case.start_cluster(site_count=2, settings="preallocated_log_bytes = 4096\n")
    nodes = cluster.get_site_nodes(1)
    cluster.run_command("sql", "-c", SCHEMA).check_returncode()
    cluster.kill_nodes(*nodes)
    for node in nodes:
        shutil.copytree(cluster.get_data_directory(node), cluster.root / f"old{node[1]}")
    cluster.start_nodes(*nodes)
    insert = "INSERT INTO command VALUES (0), (1) ON CONFLICT DO NOTHING"
    assert wait_until(lambda: cluster.run_command("sql", "-c", insert).returncode == 0, 20)
    time.sleep(0.5)
    cluster.kill_nodes(*nodes)
    for node in nodes:
        cluster.get_data_directory(node).rename(cluster.root / f"current{node[1]}")
        (cluster.root / f"old{node[1]}").rename(cluster.get_data_directory(node))
    for start_index in range(3):  # Each start raises the term of the older copies.
        cluster.kill_nodes(*(nodes if start_index else []))
        cluster.start_nodes(*nodes)
        assert wait_until(lambda: list(cluster.get_roles().values()).count("rolled_back") == 3, 20)
        time.sleep(0.5)

    for group in [nodes] if case.is_control else [[node] for node in nodes]:
        cluster.kill_nodes(*group)
        for node in group:
            shutil.rmtree(cluster.get_data_directory(node))
            (cluster.root / f"current{node[1]}").rename(cluster.get_data_directory(node))
        cluster.start_nodes(*group)
        time.sleep(2)
    cluster.kill_nodes(*nodes)
    cluster.start_nodes(*nodes)
    query = "SELECT 'found' FROM command WHERE site = 1"
    if not wait_until(lambda: "found" in cluster.run_command("sql", "-c", query).stdout, 8):
        raise PromiseBroken(
            f"site 1 has {[cluster.get_roles().get(node) for node in nodes]} on its current directories"
        )


run_case(check_commit)

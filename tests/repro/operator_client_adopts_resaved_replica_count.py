"""Clients adopt a cluster file with a changed replica count, which the nodes reject, once it is saved a second time.

Trigger: the cluster file is replaced by one in which the site has only one of its followers, and is written again.
Expected: running clients ignore it both times, as the nodes do with `config_rejected`.
Got: the clients adopt the second copy and lose the healthy site's leader.
Control: the file is written once.
"""

import re
import time

from harness import Case, PromiseBroken, run_case


def check_client(case: Case) -> None:
    cluster = case.start_cluster(site_count=1)
    client = cluster.connect_client()
    client.execute_sql("SELECT 1", timeout=2)
    leader = cluster.find_leader(0)
    follower = next(node for node in cluster.nodes if node != leader)
    replicas = f'replicas = [{{ address = "127.0.0.1:{cluster.get_port(follower)}", location = 0 }}]'
    rejected_text = re.sub(r"replicas = .*", replicas, cluster.file.read_text())
    for _ in range(1 if case.is_control else 2):
        cluster.file.write_text(rejected_text)
        time.sleep(3)
    assert "config_rejected" in cluster.read_log(leader)
    assert not cluster.get_exited_nodes()
    try:
        client.execute_sql("SELECT 1", timeout=2)
    except case.firmdb.Error as error:
        raise PromiseBroken(f"the nodes ignore the file, but the client gets: {error}") from error


run_case(check_client)

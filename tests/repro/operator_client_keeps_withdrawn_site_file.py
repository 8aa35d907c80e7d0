"""A client that starts during a rejected cluster file with an extra site ignores every later valid file.

Trigger: the cluster file gains a site and two replicas, so the nodes reject it. A client starts.
The operator restores the
file, and later moves the site's node to another port.
Expected: the client follows the valid files, and reaches the moved node.
Got: each has fewer sites than the client's first file, so the client keeps the rejected addresses
until it is restarted.
Control: the rejected file has no extra site.
"""

import time

from harness import Case, PromiseBroken, run_case


def check_client(case: Case) -> None:
    cluster = case.start_cluster(site_count=2, replica_count=1)
    text = cluster.file.read_text()
    extra_site = "" if case.is_control else '[[sites]]\nreplicas = [{ address = "127.0.0.1:7410", location = 2 }]\n'
    extra_replicas = '{ address = "127.0.0.1:7420", location = 1 }, { address = "127.0.0.1:7421", location = 1 }'
    rejected_text = text.replace("location = 1 }", "location = 1 }, " + extra_replicas)
    cluster.file.write_text(rejected_text.replace("[process]", extra_site + "[process]"))
    time.sleep(3)
    assert "config_rejected" in cluster.read_log((0, 0))
    client = cluster.connect_client()
    client.execute_sql("SELECT 1", timeout=2)
    cluster.file.write_text(text)
    time.sleep(3)
    cluster.kill_nodes((0, 0))
    cluster.file.write_text(text.replace(":7400", ":7430"))
    cluster.start_nodes((0, 0))
    assert cluster.wait_until_healthy()
    time.sleep(4)
    cluster.connect_client().execute_sql("SELECT 1", timeout=2)
    try:
        client.execute_sql("SELECT 1", timeout=2)
    except case.firmdb.Error as error:
        raise PromiseBroken(f"a new client reaches the site, but the running one gets: {error}") from error


run_case(check_client)

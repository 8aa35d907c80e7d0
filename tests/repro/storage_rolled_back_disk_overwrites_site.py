"""One replica on a directory of a failed start from copies overwrites the intact majority.

Trigger:  site 1 starts on older copies and stops as rolled_back. It is restarted four times (`one_start`: never).
          The operator stops it and puts all current directories back, and it commits more rows. Later one replica
          starts on its rolled-back directory.
          With `waiting`, the links were cut during the start on copies, so that directory is only unverified.
          With `site_restart`, the other two replicas restart too.
Expected: that replica is ignored or replaces its log, and the site has its 40 rows.
Got:      it is elected. The intact replicas abort or lose the rows.
Control:  that replica starts on a copy that has never been started.
"""

import shutil
import time

from harness import Case, Cluster, PromiseBroken, expect_equal, run_case

QUERY = "SELECT count(*) FROM t WHERE site = 1"
SETTINGS = "preallocated_log_bytes = 4096\n[replication]\nmin_election_timeout_ms = 300\ndisk_stall_timeout_ms = 5000\n"


def start_and_insert(cluster: Cluster, keys: range) -> None:
    cluster.start_nodes(*cluster.get_site_nodes(1))
    assert cluster.wait_until_healthy()
    time.sleep(1)
    with cluster.connect_client() as client:
        for key in keys:
            client.execute_sql("INSERT INTO t VALUES (0, $1), (1, $1)", [key], timeout=10)
    time.sleep(0.5)


def check_rows(case: Case) -> None:
    cluster = case.start_cluster(settings=SETTINGS)
    nodes = cluster.get_site_nodes(1)
    with cluster.connect_client() as client:
        client.apply_definitions("CREATE TABLE t (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)")
    cluster.kill_nodes(*nodes)
    for node in nodes:
        shutil.copytree(cluster.get_data_directory(node), cluster.root / f"copy{node[1]}")
    start_and_insert(cluster, range(20))

    cluster.kill_nodes(*nodes)
    for node in nodes:
        cluster.get_data_directory(node).rename(cluster.root / f"current{node[1]}")
        shutil.copytree(cluster.root / f"copy{node[1]}", cluster.get_data_directory(node))
    if "waiting" in case.arguments:
        cluster.cut_links(nodes, [node for node in cluster.nodes if node[0] != 1])
    for _ in range(1 if "one_start" in case.arguments else 5):
        cluster.start_nodes(*nodes)
        time.sleep(2.5)
        print({node: role for node, role in cluster.get_roles().items() if node in nodes})
        cluster.kill_nodes(*nodes)
    cluster.repair_links()
    for node in nodes:
        cluster.get_data_directory(node).rename(cluster.root / f"failed{node[1]}")
        (cluster.root / f"current{node[1]}").rename(cluster.get_data_directory(node))
    start_and_insert(cluster, range(20, 40))

    node = (1, (cluster.find_leader(1)[1] + 1) % 3)
    restarted_nodes = nodes if "site_restart" in case.arguments else [node]
    cluster.kill_nodes(*restarted_nodes)
    shutil.rmtree(cluster.get_data_directory(node))
    (cluster.root / f"{'copy' if case.is_control else 'failed'}{node[1]}").rename(cluster.get_data_directory(node))
    cluster.start_nodes(*restarted_nodes)
    time.sleep(5)
    cluster.run_command("transfer-leadership", "--site", "1", "--to", str(node[1]))
    time.sleep(1)
    try:
        served_rows = cluster.connect_client(1).execute_sql(QUERY, timeout=2).rows
    except case.firmdb.Error as error:
        served_rows = str(error)
    print(f"replica {node} is on the old directory; the site answers {served_rows}")
    status = cluster.run_command("status")
    exited_nodes = cluster.get_exited_nodes()
    print(status.stdout, [cluster.read_log(exited)[-300:] for exited in exited_nodes])

    # The remedy for one bad disk.
    cluster.kill_nodes(*nodes)
    shutil.rmtree(cluster.get_data_directory(node))
    cluster.start_nodes(*nodes)
    if not cluster.wait_until_healthy(10):
        raise PromiseBroken(f"site 1 does not serve from its two intact directories: {cluster.get_roles()}")
    rows = cluster.connect_client(1).execute_sql(QUERY, timeout=5).rows
    expect_equal("acknowledged rows of site 1", rows, [(40,)])
    expect_equal("exited intact nodes", set(exited_nodes) - {node}, set())
    expect_equal("the answer beside the old directory", served_rows, [(40,)])


run_case(check_rows)

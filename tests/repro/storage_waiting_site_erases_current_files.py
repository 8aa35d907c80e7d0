"""A site that waits on unverified copies overwrites its current files when they are put back one at a time.

Trigger:  site 1 starts on older copies while its links are cut, so it waits for its neighbors. It is restarted once
          (`no_restart` omits that). The operator puts the current directories back, one replica at a time.
Expected: a replica on current files keeps them, as beside rolled-back peers, and the site has its 20 rows.
Got:      each returned log is replaced. The site then serves without the rows, and no disk has them.
Control:  the links work, so the site is rolled_back when the directories are put back.
"""

import shutil
import time

from harness import Case, PromiseBroken, expect_equal, run_case

SETTINGS = "preallocated_log_bytes = 4096\n[replication]\nmin_election_timeout_ms = 300\ndisk_stall_timeout_ms = 5000\n"


def check_rows(case: Case) -> None:
    cluster = case.start_cluster(settings=SETTINGS)
    nodes = cluster.get_site_nodes(1)
    with cluster.connect_client() as client:
        client.apply_definitions("CREATE TABLE t (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)")
    cluster.kill_nodes(*nodes)
    for node in nodes:
        shutil.copytree(cluster.get_data_directory(node), cluster.root / f"copy{node[1]}")
    cluster.start_nodes(*nodes)
    assert cluster.wait_until_healthy()
    time.sleep(1)
    with cluster.connect_client() as client:
        for key in range(20):
            client.execute_sql("INSERT INTO t VALUES (0, $1), (1, $1)", [key], timeout=10)
    time.sleep(1)

    cluster.kill_nodes(*nodes)
    for node in nodes:
        cluster.get_data_directory(node).rename(cluster.root / f"current{node[1]}")
        (cluster.root / f"copy{node[1]}").rename(cluster.get_data_directory(node))
    if not case.is_control:
        cluster.cut_links(nodes, [node for node in cluster.nodes if node[0] != 1])
    cluster.start_nodes(*nodes)
    time.sleep(3)
    if "no_restart" not in case.arguments:
        cluster.kill_nodes(*nodes)
        cluster.start_nodes(*nodes)
        time.sleep(3)
    print(cluster.run_command("status").stdout)

    for node in nodes:
        cluster.kill_nodes(node)
        shutil.rmtree(cluster.get_data_directory(node))
        (cluster.root / f"current{node[1]}").rename(cluster.get_data_directory(node))
        cluster.start_nodes(node)
        time.sleep(3)
    query = "SELECT count(*) FROM t WHERE site = 1"
    try:
        print("before the repair:", cluster.connect_client(1).execute_sql(query, timeout=2).rows)
    except case.firmdb.Error as error:
        print("before the repair:", error)
    cluster.repair_links()
    time.sleep(3)
    print(cluster.run_command("status").stdout, cluster.get_exited_nodes())
    cluster.kill_nodes(*nodes)
    cluster.start_nodes(*nodes)
    if not cluster.wait_until_healthy(10):
        raise PromiseBroken(f"site 1 does not serve from its current directories: {cluster.get_roles()}")
    expect_equal("acknowledged rows of site 1", cluster.connect_client(1).execute_sql(query, timeout=5).rows, [(20,)])


run_case(check_rows)

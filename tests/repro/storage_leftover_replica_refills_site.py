"""A new cluster serves no rows of the erased one that it replaces.

Trigger:  every directory is erased except that of one replica of site 1, and all nodes start again.
Expected: that replica is refused, or site 1 starts empty.
Got:      its two empty peers copy its data, and site 1 serves the erased cluster's rows.
Control:  that directory is erased too.
"""

import shutil

from harness import Case, PromiseBroken, run_case


def check_new_cluster(case: Case) -> str:
    cluster = case.start_cluster(site_count=2, settings="preallocated_log_bytes = 4096\n")
    with cluster.connect_client(1) as client:
        client.apply_definitions("CREATE TABLE t (site int PRIMARY KEY) WITH (site_column = site)")
        client.execute_sql("INSERT INTO t VALUES (1)")
    leftover_node = cluster.find_leader(1)
    cluster.close()
    for node in cluster.nodes:
        if case.is_control or node != leftover_node:
            shutil.rmtree(cluster.get_data_directory(node))
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_healthy(15)
    try:
        rows = cluster.connect_client(1).execute_sql("SELECT site FROM t WHERE site = 1").rows
    except case.firmdb.Error as error:
        return f"site 1 does not serve the erased table: {error}"
    raise PromiseBroken(f"site 1 serves the erased cluster's table: {rows}")


run_case(check_new_cluster)

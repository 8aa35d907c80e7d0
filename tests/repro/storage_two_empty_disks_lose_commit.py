"""docs/promises.md, P1: an acknowledged commit is not lost. This needs more faults than P1 assumes.

Trigger:  one follower of a sole site is stopped during a commit. The two other replicas then lose their disks, and a
          supervisor starts all three again.
Expected: the site has the row, or does not serve.
Got:      it serves the lagging replica's log, without the row, and its status is healthy.
Control:  one of the two keeps its disk.
"""

import shutil

from harness import Case, expect_equal, run_case


def check_row(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=3)
    leader = cluster.find_leader(0)
    lagging_node, other_node = (node for node in cluster.nodes if node != leader)
    with cluster.connect_client() as client:
        client.apply_definitions("CREATE TABLE permit (site int PRIMARY KEY) WITH (site_column = site)")
        assert cluster.wait_until_healthy()
        cluster.kill_nodes(lagging_node)
        client.execute_sql("INSERT INTO permit VALUES (0)")
    cluster.kill_nodes(leader, other_node)
    for node in [leader] if case.is_control else [leader, other_node]:
        shutil.rmtree(cluster.get_data_directory(node))
    cluster.start_nodes(*cluster.nodes)
    if not cluster.wait_until_healthy(15):
        assert not case.is_control
        return "the site does not serve"
    expect_equal("the rows", cluster.connect_client().execute_sql("SELECT site FROM permit").rows, [(0,)])
    return "the site has the row"


run_case(check_row)

"""If a follower was down at the verdict `rolled_back`, the warnings lead to a site with all of its rows.

Trigger:  site 0 serves older copies while it is cut off. One follower stops, and the others commit 2,500 rows. They
          stop as `rolled_back` when they hear a neighbor, which then stops. All three start with `--clear-rollback`.
Expected: the site serves its 2,500 rows, at the latest when the operator has followed the warnings.
Got:      the outdated follower claims the later commits, and following that warning loses the rows.
Control:  that follower keeps running.
"""

import shutil
import subprocess
import time

from harness import Case, PromiseBroken, expect_equal, run_case, wait_until

SETTINGS = "preallocated_log_bytes = 4096\n[replication]\nmin_election_timeout_ms = 300\ndisk_stall_timeout_ms = 5000\n"
SCHEMA = "CREATE TABLE breaker (site int, id int, note text, PRIMARY KEY (site, id)) WITH (site_column = site)"
INSERT_ROWS = (
    "DO $$ BEGIN FOR i IN {0}..{0} + 499 LOOP INSERT INTO breaker VALUES (0, i, repeat('x', 1000)); END LOOP; END $$"
)


def check_option(case: Case) -> None:
    cluster = case.start_cluster(site_count=2, settings=SETTINGS)
    nodes, other_nodes = cluster.get_site_nodes(0), cluster.get_site_nodes(1)

    def start_with_option(node: tuple[int, int], option: str) -> None:
        cluster.processes[node] = cluster.spawn_command(f"0.{node[1]}", "node", "--node", f"0.{node[1]}", option)

    cluster.run_command("sql", "-c", SCHEMA).check_returncode()
    cluster.kill_nodes(*nodes)
    for node in nodes:
        subprocess.run(["cp", "-a", cluster.get_data_directory(node), cluster.root / f"copy{node[1]}"], check=True)
    cluster.start_nodes(*nodes)
    assert cluster.wait_until_healthy()
    insert = "INSERT INTO breaker VALUES (0, 1), (1, 1) ON CONFLICT DO NOTHING"
    assert wait_until(lambda: cluster.run_command("sql", "-c", insert).returncode == 0, 10)
    cluster.kill_nodes(*nodes)
    cluster.cut_links(nodes, other_nodes)
    for node in nodes:
        shutil.rmtree(cluster.get_data_directory(node))
        (cluster.root / f"copy{node[1]}").rename(cluster.get_data_directory(node))
        start_with_option(node, "--accept-unverified-files")
    lagging_node = next(node for node in nodes if node != cluster.find_leader(0))
    time.sleep(1)
    if not case.is_control:
        cluster.kill_nodes(lagging_node)
    running_nodes = [node for node in nodes if node in cluster.processes]
    with cluster.connect_client() as client:
        for batch in range(5):
            client.execute_sql(INSERT_ROWS.format(1000 + 500 * batch), timeout=10)
    cluster.repair_links()
    assert wait_until(lambda: all(cluster.get_roles()[node] == "rolled_back" for node in running_nodes), 15)
    cluster.kill_nodes(*other_nodes)
    cluster.kill_nodes(*running_nodes)
    for node in nodes:
        start_with_option(node, "--clear-rollback")
    if not wait_until(lambda: "leader" in cluster.get_roles().values(), 10):
        lines = cluster.run_command("status").stdout.splitlines()
        warnings = [line for line in lines if f"node 0.{lagging_node[1]} " in line]
        if not any("--clear-rollback, move this directory aside" in line for line in warnings):
            raise PromiseBroken(f"site 0 has no leader, and the outdated follower says {warnings}")
        cluster.kill_nodes(lagging_node)
        shutil.rmtree(cluster.get_data_directory(lagging_node))
        start_with_option(lagging_node, "--clear-rollback")
        cluster.find_leader(0)
    rows = cluster.connect_client().execute_sql("SELECT count(*) FROM breaker WHERE site = 0", timeout=10).rows
    expect_equal("rows of site 0", rows, [(2500,)])


run_case(check_option)

"""docs/replication.md: a starting replica of three voters must reach "every peer". P1: commits survive a power loss.

Trigger:  a dead machine's replica has been moved, so the shard has three healthy voters again. The dead address is
          still in the cluster file when the site loses power. With the argument `unstarted`, it is instead the address
          of a machine that has been appended, but never started.
Expected: the three voters restart and serve.
Got:      all three stay `recovering`, and wait for a node that has no vote. Only journal/membership.md mentions that.
Control:  the address has been replaced by "removed".
"""

import time

from checkers.cluster_support import ShardedCluster, retry_call
from harness import Case, PromiseBroken, expect_equal, run_case, wait_until

SCHEMA = "CREATE TABLE permit (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"


def check_restart(case: Case) -> str:
    cluster = ShardedCluster(case, [1], [3])
    cluster.start_all()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO permit VALUES (0, 1)")
    cluster.nodes.append("0.3")
    cluster.write_file()
    if "unstarted" not in case.arguments:
        cluster.kill_nodes("0.0")
        cluster.start_nodes("0.3")
        cluster.run_command("replica", "move", "0.0", "0.3").check_returncode()
    voters = list(cluster.processes)
    if case.is_control:
        cluster.nodes = voters
        cluster.write_file()
    time.sleep(2)

    cluster.kill_nodes(*voters)
    cluster.start_nodes(*voters)
    if not wait_until(lambda: "leader" in cluster.get_roles().values(), 20):
        node = cluster.get_status()["nodes"][voters[0]]
        raise PromiseBroken(f"no leader after 20 s; {voters[0]} is {node['role']}: {node['warnings']}")
    expect_equal("the rows", retry_call(case, lambda: client.execute_sql("SELECT id FROM permit").rows), [(1,)])
    return "the site has restarted"


run_case(check_restart)

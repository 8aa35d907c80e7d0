"""docs/operations.md, A site on empty disks: such replicas refuse clients until they are recovered. P3.

Trigger:  a cluster of one site has two shards. The first one restarts on empty disks, and its sibling keeps running.
          An application then starts, and runs its `CREATE TABLE IF NOT EXISTS` script as always.
Expected: the script is refused, or the table still has its rows.
Got:      the emptied shard accepts the script as a new cluster, although `firmdb status` shows that it has heard its
          sibling. It counts 0 of the 4 acknowledged rows, and acknowledges an insert that the only remedy loses.
Control:  the cluster has a second site, which is down. The same shard then refuses.
"""

import time

from checkers.cluster_support import ShardedCluster
from harness import Case, PromiseBroken, expect_equal, run_case, wait_until

SCHEMA = "CREATE TABLE IF NOT EXISTS permit (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
COUNT_QUERY = "SELECT count(*) FROM permit WHERE site = 0"


def check_emptied_shard(case: Case) -> str:
    cluster = ShardedCluster(case, [2, 1] if case.is_control else [2], [1, 1])
    cluster.start_all()
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA)
        client.execute_sql("INSERT INTO permit VALUES (0, 1), (0, 2), (0, 3), (0, 4)")
        expect_equal("the row count before the fault", client.execute_sql(COUNT_QUERY).rows, [(4,)])
    time.sleep(2)
    cluster.kill_nodes(*cluster.get_site_nodes(1))
    cluster.destroy_nodes("0.0")
    cluster.start_nodes("0.0")
    assert wait_until(lambda: "empty disks" in str(cluster.get_status()["nodes"]["0.0"].get("warnings")), 20)

    try:
        client = cluster.connect_client()
        client.apply_definitions(SCHEMA)
        [(row_count,)] = client.execute_sql(COUNT_QUERY, home_shard=0).rows
        client.execute_sql("INSERT INTO permit VALUES (0, 5)", home_shard=0)
    except case.firmdb.Error as error:
        return f"the emptied shard refuses: {error}"
    raise PromiseBroken(f"the emptied shard counted {row_count} of 4 acknowledged rows, and acknowledged an insert")


run_case(check_emptied_shard)

"""docs/shards.md: "A client uses its home site's shards in turn", and avoids one "unless the other shards fail too".

Trigger: site 0 has four healthy shards, and site 3 is dead. A client polls a row of site 3 every 2 s, and runs local
transactions in between.
Expected: those use all four shards, since the poll fails at each alike. 58365e87 does so.
Got: one shard coordinates all of them, so the client has a quarter of the site's capacity.
Control: site 3 keeps running.
"""

import contextlib
import time
from collections import Counter

from checkers.cluster_support import ShardedCluster
from harness import Case, expect_equal, run_case

SHARD_INDEX_SHIFT = 60


def check_homes(case: Case) -> None:
    cluster = ShardedCluster(case, [4, 1, 1, 1], [1, 1, 1, 1])
    cluster.start_all()
    client = cluster.connect_client(0)
    client.apply_definitions("CREATE TABLE breaker (site int PRIMARY KEY) WITH (site_column = site)")
    if not case.is_control:
        cluster.kill_nodes("3.0")
    for _ in range(5):
        time.sleep(2)
        with contextlib.suppress(case.firmdb.Error):
            client.execute_sql("SELECT * FROM breaker WHERE site = 3", timeout=0.2)
    ids = [client.execute_sql("SELECT 1").transaction_id for _ in range(80)]
    home_counts = Counter(int(text.split("-")[1], 16) >> SHARD_INDEX_SHIFT for text in ids)
    expect_equal(f"the number of home shards in {dict(home_counts)}", len(home_counts), 4)


run_case(check_homes)

"""docs/gateway.md: after SQLSTATE 08007, a driver resolves the id in `firmdb_transactions`, which always has its row.
docs/shards.md: a client skips a shard without a leader, and an unsplit table is on the first shard.

Trigger:  the second shard of a site is down. It holds neither the transaction nor any row of the table.
Expected: the first shard answers the lookup, as it answers `get_outcome`. With the argument `export`: it serves
          `scan_table` and `COPY TO` of the unsplit table, as it serves `SELECT`.
Got:      each is refused, because site 0-1 is unreachable.
Control:  both shards run.
"""

import time

from checkers.client_support import start_sharded_cluster
from harness import Case, PromiseBroken, expect_equal, run_case

SCHEMA = "CREATE TABLE breaker (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"


def check_lookup(case: Case) -> str:
    cluster = start_sharded_cluster(case, [2])
    client = cluster.connect_client(request_timeout=3)
    client.apply_definitions(SCHEMA)
    if not case.is_control:
        cluster.kill_nodes((0, 1, 0))
        time.sleep(1)
    transaction_id = client.execute_sql("INSERT INTO breaker VALUES (0, 7)", home_shard=0).transaction_id
    assert client.get_outcome(transaction_id).status == "committed"
    assert client.execute_sql("SELECT * FROM breaker").rows == [(0, 7)]
    try:
        if "export" in case.arguments:
            expect_equal("the scan", list(client.scan_table("breaker")), [(0, 7)])
        else:
            lookup = "SELECT status FROM firmdb_transactions WHERE site = 0 AND id = $1"
            expect_equal("the lookup", client.execute_sql(lookup, [transaction_id]).rows, [("committed",)])
    except case.firmdb.Error as error:
        raise PromiseBroken(f"{error!r}") from error
    return "the first shard answered"


run_case(check_lookup)

"""docs/promises.md: `get_outcome` resolves a transaction that never reached its site. A known issue.

Trigger:  site 2 is recovered. Within a minute, a client's transaction does not reach it, because its node is down, and
          that client ends. Another client looks the id up after the node has restarted.
Expected: `aborted`.
Got:      `outcome_unknown` with `not_retained`. An id has only its deadline, which a transaction of the lost
          predecessor can have too.
Control:  site 2 restarts instead of being recovered.
"""

import time

from checkers.operator_support import destroy_site, recover_sites
from harness import Case, expect_equal, run_case

LOST_NODE = (2, 0)


def check_outcome(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    observer = cluster.connect_client(0)
    observer.apply_definitions("CREATE TABLE feeder (site int PRIMARY KEY) WITH (site_column = site)")
    if not case.is_control:
        recover_sites(cluster, [2], "replica", destroy_site(cluster, 2))
    with cluster.connect_client(2) as client:
        client.execute_sql("INSERT INTO feeder VALUES (0)")
        cluster.kill_nodes(LOST_NODE)
        try:
            client.execute_sql("INSERT INTO feeder VALUES (2)", timeout=0.5)
            raise RuntimeError("the insert committed without its site")
        except (case.firmdb.OutcomeUnknownError, case.firmdb.RefusedError) as error:
            transaction_id = error.transaction_id
    cluster.start_nodes(LOST_NODE)
    assert cluster.wait_until_healthy()
    time.sleep(1)
    expect_equal("status", observer.get_outcome(transaction_id).status, "aborted")


run_case(check_outcome)

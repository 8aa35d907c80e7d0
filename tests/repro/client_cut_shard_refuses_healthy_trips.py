"""docs/shards.md: any shard can coordinate a transaction, and a client skips one that has failed. docs/promises.md:
a site commits its own transactions, whichever others it is cut from.

Trigger:  the machine of a site's second shard is cut from all other nodes, but clients still reach it. A client calls
          trips whose rows are all at the first shard.
Expected: they commit, as they do while that machine is off.
Got:      every second trip is refused with `site_unreachable`, for as long as the cut lasts, because the client keeps
          using the cut shard in turn. The gateway has no setting that names a shard.
Control:  the machine is off.
"""

import time
from collections import Counter

from checkers.client_support import start_sharded_cluster
from harness import Case, PromiseBroken, run_case

SCHEMA = "CREATE TABLE breaker (site int PRIMARY KEY, trip_count int) WITH (site_column = site)"
TRIP = "UPDATE breaker SET trip_count = trip_count + 1 WHERE site = 0"
CALL_COUNT = 100
MAX_FAILURE_COUNT = 10


def check_trips(case: Case) -> str:
    cluster = start_sharded_cluster(case, [2, 1, 1])
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, 0)", home_shard=0)
    time.sleep(1)  # The row would wait for a coordinating shard that stops before it has sent its decision.
    if case.is_control:
        cluster.kill_nodes((0, 1, 0))
    else:
        cluster.cut_links([(0, 1, 0)], [node for node in cluster.nodes if node != (0, 1, 0)])
    time.sleep(3)
    results: Counter[str] = Counter()
    for _ in range(CALL_COUNT):
        try:
            client.execute_sql(TRIP, timeout=1, criticality=15)
            results["committed"] += 1
        except case.firmdb.Error as error:
            results[error.reason] += 1
        time.sleep(0.02)
    if results["committed"] < CALL_COUNT - MAX_FAILURE_COUNT:
        raise PromiseBroken(f"{dict(results)}")
    return f"{dict(results)}"


run_case(check_trips)

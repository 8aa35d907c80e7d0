"""docs/clocks.md: a site whose clock is over 2 s off still commits its own transactions. docs/shards.md says only that
a clock step delays a read at a shard that has not yet heard of it.

Trigger:  the clock of a site's second shard is 5 s ahead. A client polls a row of that shard, and calls trips whose
          rows are all at the first shard. It names the home shard of each call, as docs/shards.md recommends.
Expected: the trips commit. The poll writes nothing that they would have to follow.
Got:      all abort with `site_unreachable`, for as long as the clock is wrong: each poll's timestamp counts as the
          client's last commit. Needs libfaketime.
Control:  another client polls.
"""

import time
from collections import Counter

from checkers.client_support import COMMAND_TABLE, ShardedCluster
from checkers.clock_offset import set_clock_offset
from harness import Case, PromiseBroken, run_case

SCHEMA = "CREATE TABLE breaker (site int PRIMARY KEY, trip_count int) WITH (site_column = site)"
CALL_COUNT = 20
MAX_FAILURE_COUNT = 2


def check_trips(case: Case) -> str:
    cluster = ShardedCluster(case, [2, 1, 1])
    cluster.start_nodes((0, 0, 0), (1, 0, 0), (2, 0, 0))
    cluster.start_nodes((0, 1, 0), environment=set_clock_offset(cluster.root, 0))
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    client.apply_definitions(COMMAND_TABLE + SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, 0)")
    poller = cluster.connect_client() if case.is_control else client
    set_clock_offset(cluster.root, 5)
    time.sleep(4)
    results: Counter[str] = Counter()
    last_error = None
    for _ in range(CALL_COUNT):
        poller.execute_sql("SELECT note FROM command WHERE site = 0 AND id = 1", read_only=True, home_shard=1)
        try:
            client.execute_sql(
                "UPDATE breaker SET trip_count = trip_count + 1 WHERE site = 0", timeout=1, criticality=15, home_shard=0
            )
            results["committed"] += 1
        except case.firmdb.Error as error:
            results[error.reason] += 1
            last_error = error
    if results["committed"] < CALL_COUNT - MAX_FAILURE_COUNT:
        raise PromiseBroken(f"{dict(results)}: {last_error}")
    return f"{dict(results)}"


run_case(check_trips)

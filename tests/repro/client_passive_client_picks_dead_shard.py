"""docs/shards.md: "A client uses its home site's shards in turn, and skips one without a leader."

Trigger:  a site with two shards has 1,500 idle clients. The second shard stops. From 1 s later on, 40 of them each call
          a trip whose rows are at the first shard.
Expected: the trips commit.
Got:      about half are homed at the stopped shard, wait for their whole deadline unsent, and are refused. An idle
          client takes two polling intervals to notice the failure: 6 s here, and 14 s from 3,500 clients on.
Control:  the site has only those 40 clients.
"""

import resource
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from checkers.client_support import start_sharded_cluster
from harness import Case, PromiseBroken, run_case

SCHEMA = "CREATE TABLE breaker (site int PRIMARY KEY, trip_count int) WITH (site_column = site)"
TRIP = "UPDATE breaker SET trip_count = trip_count + 1 WHERE site = 0"
CALL_COUNT = 40
MAX_FAILURE_COUNT = 2


def check_trips(case: Case) -> str:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cluster = start_sharded_cluster(case, [2])
    operator = cluster.connect_client()
    operator.apply_definitions(SCHEMA)
    operator.execute_sql("INSERT INTO breaker VALUES (0, 0)")
    clients = [cluster.connect_client() for _ in range(CALL_COUNT if case.is_control else 1500)]
    time.sleep(8)
    cluster.kill_nodes((0, 1, 0))
    time.sleep(1)

    def call_trip(client) -> str:
        try:
            client.execute_sql(TRIP, timeout=2, criticality=15)
        except case.firmdb.Error as error:
            return error.reason
        return "committed"

    with ThreadPoolExecutor(CALL_COUNT) as executor:
        results = Counter(executor.map(call_trip, clients[:CALL_COUNT]))
    if results["committed"] < CALL_COUNT - MAX_FAILURE_COUNT:
        raise PromiseBroken(f"{dict(results)}")
    return f"{dict(results)}"


run_case(check_trips)

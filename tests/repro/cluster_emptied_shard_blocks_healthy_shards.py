"""docs/shards.md: any shard can coordinate, and a client skips a failed one. A feed loses only the rows of that shard.

Trigger:  the first of two shards of site 2 restarts on empty disks. Its sibling and the other sites are healthy.
Expected: the site's clients use the sibling, as they do while the first shard is down.
Got:      they can publish no reading at all, not even to the sibling or to site 0: each call is rejected after 10 s,
          or at once because the table "does not exist". Half of the trips on the sibling's rows fail.
Control:  the first shard stays down.
"""

import time
from datetime import UTC, datetime

from checkers.cluster_support import ShardedCluster
from harness import Case, PromiseBroken, run_case, wait_until

SPLIT = "site_column = site, shard_column = id, shard_range_size = 1"
SCHEMA = f"""
CREATE TABLE breaker (site int, id int, is_open boolean, PRIMARY KEY (site, id)) WITH ({SPLIT});
CREATE TABLE flow (site int, id int, at timestamptz, PRIMARY KEY (site, id))
WITH ({SPLIT}, time_column = at, valid_for = '1 min');
"""
TRIP = "UPDATE breaker SET is_open = true WHERE site = 2 AND id = 1"
TRIP_COUNT = 10


def check_clients(case: Case) -> str:
    cluster = ShardedCluster(case, [1, 1, 2], [1, 1, 1])
    cluster.start_all()
    running_client = cluster.connect_client(2)
    running_client.apply_definitions(SCHEMA)
    running_client.execute_sql("INSERT INTO breaker VALUES (2, 1, false)")
    running_client.publish_readings("flow", [(2, 1, datetime.now(UTC)), (0, 1, datetime.now(UTC))])
    time.sleep(2)
    cluster.destroy_nodes("2.0")
    if not case.is_control:
        cluster.start_nodes("2.0")
        assert wait_until(lambda: "empty disks" in str(cluster.get_status()["nodes"]["2.0"].get("warnings")), 20)
    time.sleep(4)

    failures = []
    for name, client in (("running", running_client), ("new", cluster.connect_client(2))):
        for site in (2, 0):
            try:
                client.publish_readings("flow", [(site, 1, datetime.now(UTC))])
            except case.firmdb.Error as error:
                failures.append(f"{name} feed to site {site}: {str(error).partition(':')[0]}")
    failed_count = 0
    for _ in range(TRIP_COUNT):
        try:
            running_client.execute_sql(TRIP, timeout=1, criticality=15)
        except case.firmdb.Error:
            failed_count += 1
    if failures or failed_count > 1:
        raise PromiseBroken(f"{failed_count} of {TRIP_COUNT} trips at the healthy shard failed; {failures}")
    return "the healthy shards serve"


run_case(check_clients)

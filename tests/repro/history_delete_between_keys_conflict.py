"""Deletes of other keys of its table abort an old block after a participant's failover.

Promised: only a changed read or a higher rank aborts a block.
Trigger: a block of site 0 inserts rows with odd ids at site 1. Another client inserts and deletes 20,000 rows with even
ids there, and the leader of site 1 changes.
Expected: the block commits.
Got: "conflict with another transaction at site 1", because a follower knows freed deletes only as 4,096 key intervals.
Control: the leader does not change.
"""

import contextlib
import time

from harness import PromiseBroken, run_case
from history_delete_around_range_conflict import BATCH_ID_COUNT, DEFINITIONS, ID_COUNT


def commit_beside_deletes(case):
    cluster = case.start_cluster(site_count=2, settings="[replication]\nmin_election_timeout_ms = 300\n")
    client, remote_client = cluster.connect_client(), cluster.connect_client(1)
    client.apply_definitions(DEFINITIONS)
    transaction = client.begin_transaction(timeout=55, criticality=15)
    for odd_id in range(1001, ID_COUNT, BATCH_ID_COUNT):
        transaction.execute_sql("INSERT INTO command VALUES (1, $1)", [odd_id])
    for first_id in range(0, ID_COUNT, BATCH_ID_COUNT):
        for procedure in ("add_even_ids", "delete_even_ids"):
            remote_client.call_procedure(procedure, [first_id, BATCH_ID_COUNT], timeout=10, criticality=15)
    time.sleep(2)
    # New rows make the replicas free the deleted ones.
    for first_id in range(ID_COUNT, 2 * ID_COUNT, BATCH_ID_COUNT):
        remote_client.call_procedure("add_even_ids", [first_id, BATCH_ID_COUNT], timeout=10, criticality=15)
    if not case.is_control:
        cluster.kill_nodes(cluster.find_leader(1))
        time.sleep(1)
        cluster.find_leader(1)
    with contextlib.suppress(case.firmdb.ConflictError):
        transaction.commit()
        return
    raise PromiseBroken("the block aborted with a conflict, although nobody used its keys")


run_case(commit_beside_deletes)

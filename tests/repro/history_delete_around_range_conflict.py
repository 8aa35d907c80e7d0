"""Deletes around a key range abort an old block that has read it, after a participant's failover.

Promised: only a changed read or a higher rank aborts a block.
Trigger: a block of site 0 reads key ranges at site 1 that each have one row with an odd id. Another client inserts and
deletes 20,000 rows with even ids there, and the leader of site 1 changes.
Expected: the block commits.
Got: "conflict with another transaction at site 1", because a follower knows freed deletes only as 4,096 key intervals.
Control: the leader does not change.
"""

import contextlib
import time

from harness import Case, PromiseBroken, run_case

BATCH_ID_COUNT = 2000
ID_COUNT = 40_000
DEFINITIONS = """
CREATE TABLE command (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE add_even_ids(first_id integer, id_count integer) LANGUAGE plpgsql AS $$ BEGIN
    FOR index IN 0..id_count / 2 - 1 LOOP INSERT INTO command VALUES (1, first_id + 2 * index); END LOOP;
END $$;
CREATE PROCEDURE delete_even_ids(first_id integer, id_count integer) LANGUAGE plpgsql AS $$ BEGIN
    FOR index IN 0..id_count / 2 - 1 LOOP DELETE FROM command WHERE site = 1 AND id = first_id + 2 * index; END LOOP;
END $$;
"""


def commit_beside_deletes(case: Case, query_suffix: str = "") -> None:
    cluster = case.start_cluster(site_count=2, settings="[replication]\nmin_election_timeout_ms = 300\n")
    client, remote_client = cluster.connect_client(), cluster.connect_client(1)
    client.apply_definitions(DEFINITIONS)
    odd_ids = range(1001, ID_COUNT, BATCH_ID_COUNT)
    client.execute_sql("INSERT INTO command VALUES " + ", ".join(f"(1, {odd_id})" for odd_id in odd_ids))
    transaction = client.begin_transaction(timeout=55, criticality=15)
    query = "SELECT id FROM command WHERE site = 1 AND id >= $1 AND id < $2" + query_suffix
    for odd_id in odd_ids:
        transaction.execute_sql(query, [odd_id, odd_id + 1])
    transaction.execute_sql("INSERT INTO command VALUES (0, 0)")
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


if __name__ == "__main__":
    run_case(commit_beside_deletes)

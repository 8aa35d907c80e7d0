"""An unrelated delete aborts an old block after a participant's failover, or after very many deletes.

Promised: only a changed read or a higher rank aborts a block.
Trigger: a block of site 0 inserts a row at site 1. Other clients delete rows of another table there, and the leader of
site 1 changes. In a second block, they instead delete 150,000 rows.
Expected: both blocks commit, as in the control, where nothing is deleted.
Got: "conflict with another transaction at site 1".
"""

import time

from harness import PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE work_order (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE command (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE add_commands(first_id integer, row_count integer) LANGUAGE plpgsql AS $$ BEGIN
    FOR id IN first_id..first_id + row_count - 1 LOOP INSERT INTO command VALUES (1, id); END LOOP;
END $$;
"""


def commit_beside_deletes(case):
    cluster = case.start_cluster(site_count=2)
    client, remote_client = cluster.connect_client(), cluster.connect_client(1)
    client.apply_definitions(DEFINITIONS)
    first_ids = iter(range(0, 1 << 30, 1000))

    def use_commands(batch_count, row_count, pause_seconds):
        for _ in range(batch_count):
            first_id = next(first_ids)
            remote_client.call_procedure("add_commands", [first_id, row_count], timeout=10)
            if not case.is_control:
                remote_client.execute_sql("DELETE FROM command WHERE site = 1 AND id >= $1", [first_id], timeout=10)
            time.sleep(pause_seconds)

    def change_leader():
        use_commands(30, 1, 0.1)
        cluster.kill_nodes(cluster.find_leader(1))
        time.sleep(1)
        cluster.find_leader(1)

    def delete_many_rows():
        use_commands(150, 1000, 0)
        use_commands(30, 1000, 0.1)

    failures = []
    for order_id, action in enumerate([change_leader, delete_many_rows]):
        try:
            with client.begin_transaction(timeout=55, criticality=15) as transaction:
                transaction.execute_sql("INSERT INTO work_order VALUES (1, $1)", [order_id])
                action()
        except case.firmdb.ConflictError as error:
            failures.append(f"{action.__name__}: {error}")
    if failures:
        raise PromiseBroken(f"nobody else used the table, but: {failures}")


run_case(commit_beside_deletes)

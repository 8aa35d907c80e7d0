"""A delete in any table aborts every transaction at that site that has been open for over a second.

Promised: a lower-ranked request waits; only a changed read or a higher rank aborts a lock holder.
Trigger: no fault. At criticality 15: BEGIN; INSERT; 3 s pass; COMMIT. Meanwhile a client at criticality 0 inserts
and deletes a row of another table. A range read in place of the INSERT does the same.
Expected: it commits, as in the control, where the other client updates its row instead.
Got: "conflict with another transaction at site 0", on every retry.
"""

import time

from harness import PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE work_order (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE command (site integer, id integer, state integer, PRIMARY KEY (site, id)) WITH (site_column = site);
"""


def commit_beside_deletes(case):
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(DEFINITIONS)
    try:
        with client.begin_transaction(timeout=30, criticality=15) as transaction:
            transaction.execute_sql("INSERT INTO work_order VALUES (0, 1)")
            for index in range(30):
                client.execute_sql("INSERT INTO command VALUES (0, $1, 0)", [index])
                action = "UPDATE command SET state = 1" if case.is_control else "DELETE FROM command"
                client.execute_sql(f"{action} WHERE site = 0 AND id = $1", [index])
                time.sleep(0.1)
    except case.firmdb.ConflictError as error:
        raise PromiseBroken(f"nobody else used its table, but: {error}") from None


run_case(commit_beside_deletes)

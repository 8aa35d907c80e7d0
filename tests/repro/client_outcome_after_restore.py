"""get_outcome gives aborted / no_effect only for an id under which nothing was written, so a retry is safe.

Trigger: a transaction commits, the cluster is backed up, and the backup is restored into a new cluster.
Expected: committed, or outcome_unknown / not_retained, because a backup has no outcomes.
Got: aborted / no_effect, while the transaction's write is in the table. A client that resolves an unknown outcome
in this way applies its work twice.
Control: the old cluster is asked.
"""

import time

from harness import PromiseBroken, run_case


def check_outcome(case):
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(
        "CREATE TABLE payment (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    transaction_id = client.execute_sql("INSERT INTO payment VALUES (0, 1)", timeout=2).transaction_id
    cluster.run_command("backup", str(case.root / "backup")).check_returncode()
    time.sleep(2.5)
    if not case.is_control:
        cluster.close()
        cluster = case.start_cluster(site_count=1, replica_count=1)
        cluster.run_command("restore", str(case.root / "backup")).check_returncode()
    client = cluster.connect_client()
    outcome, rows = client.get_outcome(transaction_id), client.execute_sql("SELECT * FROM payment").rows
    if outcome.status in ("aborted", "refused"):
        raise PromiseBroken(f"get_outcome gives {outcome.status} / {outcome.reason}, but the transaction wrote {rows}")


run_case(check_outcome)

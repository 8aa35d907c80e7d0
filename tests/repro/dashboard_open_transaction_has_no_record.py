"""The dashboard shows an open transaction as in progress.

Trigger:  an operator looks up an interactive transaction that has inserted a row and not yet ended.
Expected: in_progress.
Got:      no_record, although the transaction then commits.
Control:  the lookup follows the commit.
"""

from checkers.dashboard_access import SCHEMA, Dashboard
from harness import Case, expect_equal, run_case


def check_status(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    dashboard = Dashboard(cluster)
    with client.begin_transaction(timeout=20) as transaction:
        transaction.execute_sql("INSERT INTO t VALUES (0, 1)")
        if case.is_control:
            transaction.commit()
        status = dashboard.fetch_json(f"timeline/{transaction.transaction_id}")["transactions"][-1]["status"]
    expect_equal("status", status, "committed" if case.is_control else "in_progress")


run_case(check_status)

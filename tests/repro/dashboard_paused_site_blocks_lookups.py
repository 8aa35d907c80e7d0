"""A paused site does not prevent the dashboard's lookups at a running one.

Trigger:  four pages look up a transaction of a paused site, and a fifth one of a running site.
Expected: the fifth gets its outcome.
Got:      "too many timeline lookups are in progress".
Control:  one page looks up the paused site's transaction.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from checkers.dashboard_access import SCHEMA, Dashboard, insert_row
from harness import Case, expect_equal, run_case


def check_lookup(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    cluster.connect_client().apply_definitions(SCHEMA)
    running_id, paused_id = insert_row(cluster, 0), insert_row(cluster, 1)
    dashboard = Dashboard(cluster)
    cluster.signal_nodes(signal.SIGSTOP, (1, 0))
    with ThreadPoolExecutor(4) as pool:
        for _ in range(1 if case.is_control else 4):
            pool.submit(dashboard.fetch_json, f"timeline/{paused_id}")
        time.sleep(0.7)
        timeline = dashboard.fetch_json(f"timeline/{running_id}")
    expect_equal("lookup at site 0", timeline.get("error") or timeline["transactions"][-1]["status"], "committed")


run_case(check_lookup)

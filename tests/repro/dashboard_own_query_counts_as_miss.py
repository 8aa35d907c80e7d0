"""The dashboard of a cluster without clients shows no missed transaction.

Trigger:  the site is paused for 8 s and resumed.
Expected: no miss.
Got:      the dashboard's own query of firmdb_rule_warnings counts as one.
Control:  the site is not paused.
"""

import signal
import time

from checkers.dashboard_access import Dashboard
from harness import Case, expect_equal, run_case


def check_misses(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    dashboard = Dashboard(cluster)
    time.sleep(2)
    if not case.is_control:
        cluster.signal_nodes(signal.SIGSTOP, (0, 0))
    time.sleep(8)
    cluster.signal_nodes(signal.SIGCONT, (0, 0))
    time.sleep(3)
    classes = [item for interval in dashboard.fetch_json("state")["history"] for item in interval["classes"].values()]
    expect_equal("reasons of misses", [item["reason_counts"] for item in classes if item["miss_count"]], [])


run_case(check_misses)

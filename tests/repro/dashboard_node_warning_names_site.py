"""The dashboard does not report a site as silent while it serves.

Trigger:  one follower of three replicas is paused.
Expected: a warning about that node.
Got:      the warning says that "site 0 did not reply".
Control:  no node is paused.
"""

import signal
import time

from checkers.dashboard_access import SCHEMA, Dashboard, insert_row
from harness import Case, expect_equal, run_case


def check_warnings(case: Case) -> None:
    cluster = case.start_cluster(site_count=1)
    cluster.connect_client().apply_definitions(SCHEMA)
    dashboard = Dashboard(cluster)
    if not case.is_control:
        cluster.signal_nodes(signal.SIGSTOP, (0, (cluster.find_leader(0)[1] + 1) % 3))
    time.sleep(3)
    insert_row(cluster, 0)
    warnings = dashboard.fetch_json("state")["warnings"]
    expect_equal("warnings of a silent site", [text for text in warnings if "site 0 did not reply" in text], [])


run_case(check_warnings)

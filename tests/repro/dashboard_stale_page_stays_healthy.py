"""A page that gets no updates does not say that the cluster is healthy.

Trigger:  the dashboard's process is paused.
Expected: the page is marked as stale within 3 s, which are six polls.
Got:      it says "healthy" until its request times out after 5 s.
Control:  the process is killed.
"""

import signal

from checkers.dashboard_access import Dashboard
from harness import Case, PromiseBroken, run_case, wait_until


def check_health(case: Case) -> None:
    dashboard = Dashboard(case.start_cluster(site_count=1))
    with dashboard.open_page() as page:
        page.wait_for_text("health", "healthy")
        dashboard.process.send_signal(signal.SIGKILL if case.is_control else signal.SIGSTOP)
        if not wait_until(lambda: page.get_text("health") != "healthy", 3):
            raise PromiseBroken("the page says healthy 3 s after its last update")


run_case(check_health)

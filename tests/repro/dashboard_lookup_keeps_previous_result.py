"""The dashboard shows no other transaction's result under the selected id.

Trigger:  an operator looks up a committed transaction, and then one of a paused site.
Expected: the first result is cleared.
Got:      it stays, as "committed", until the second lookup times out after 2 s.
Control:  the site is not paused.
"""

import signal
import time

from checkers.dashboard_access import SCHEMA, Dashboard, insert_row
from harness import Case, PromiseBroken, run_case


def check_lookup(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    cluster.connect_client().apply_definitions(SCHEMA)
    first_id, second_id = insert_row(cluster, 0), insert_row(cluster, 1)
    with Dashboard(cluster).open_page() as page:
        page.select_transaction(first_id)
        page.wait_for_text("timeline", first_id)
        if not case.is_control:
            cluster.signal_nodes(signal.SIGSTOP, (1, 0))
        page.select_transaction(second_id)
        time.sleep(1)
        if first_id in (text := page.get_text("timeline")):
            raise PromiseBroken(f"1 s after selecting {second_id}, the timeline is {text!r}")


run_case(check_lookup)

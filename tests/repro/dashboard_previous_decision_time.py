"""The decision time above the timeline belongs to the transaction in it.

Trigger:  the timeline changes to another transaction.
Expected: the decision time changes with it.
Got:      it is the previous transaction's until the next poll of the cluster's state, up to 500 ms later.
Control:  the same transaction is selected again.
"""

import time

from checkers.dashboard_access import SCHEMA, Dashboard, insert_row
from harness import Case, expect_equal, run_case

RECORD_STATUS_SCRIPT = """
const observer = new MutationObserver(() => {
  if (document.getElementById("timeline").textContent.includes(arguments[0])) {
    window.firstStatus = document.getElementById("lookup-status").textContent;
    observer.disconnect();
  }
});
observer.observe(document.getElementById("timeline"), { childList: true, characterData: true, subtree: true });
window.firstStatus = "";
"""


def check_decision_time(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    cluster.connect_client().apply_definitions(SCHEMA)
    first_id = insert_row(cluster, 0)
    time.sleep(1)
    second_id = first_id if case.is_control else insert_row(cluster, 0, 1)
    with Dashboard(cluster).open_page() as page:
        for transaction_id in [first_id, second_id] * 2:
            page.browser.execute_script(RECORD_STATUS_SCRIPT, transaction_id)
            page.select_transaction(transaction_id)
            page.wait_for_text("timeline", transaction_id)
            time.sleep(2)
            page.wait_for_text("lookup-status", "Decided")
            expected = page.get_text("lookup-status").partition(" UTC")[0]
            if first_status := page.browser.execute_script("return window.firstStatus"):
                expect_equal(f"first status of {transaction_id}", first_status.partition(" UTC")[0], expected)


run_case(check_decision_time)

"""After its own client's result, get_outcome gives aborted / no_effect for an id without effects.

Trigger: a role without privileges looks up 270,000 ids whose deadlines are far in the future. The site then
restarts.
Expected: other clients' lookups are unaffected.
Got: the site stores a fence for each of those ids for good, and so fences no other. Every lookup of an id without a
record then gives in_progress until its deadline, up to 60 s.
Control: 1,000 such lookups.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from harness import expect_equal, run_case

THREAD_COUNT = 100


def check_lookup(case):
    cluster = case.start_cluster(site_count=1, replica_count=1)
    cluster.connect_client().apply_definitions("CREATE ROLE guest")
    cluster.run_command("credentials", "issue", "--role", "guest").check_returncode()
    guest = cluster.connect_client(role="guest")

    def look_up_ids(first_index):
        for index in range(first_index, 1000 if case.is_control else 270_000, THREAD_COUNT):
            with contextlib.suppress(case.firmdb.Error):
                guest.get_outcome(f"8000000000000000-{(1 << 60) + (index << 15):x}")

    list(ThreadPoolExecutor(THREAD_COUNT).map(look_up_ids, range(THREAD_COUNT)))
    cluster.kill_nodes(*cluster.nodes)
    cluster.start_nodes(*cluster.nodes)
    client = cluster.connect_client()
    outcome = client.get_outcome(client.execute_sql("SELECT 1", timeout=60).transaction_id)
    expect_equal("status and reason", (outcome.status, outcome.reason), ("aborted", "no_effect"))


run_case(check_lookup)

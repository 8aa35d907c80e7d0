"""CHANGELOG.md: `get_outcome` resolves a client's own finished transaction without waiting for its
deadline.

Trigger:  the key of a dropped role looks up 263,000 ids whose deadlines are centuries ahead. The site restarts.
Expected: another client's finished transaction is still resolved at once.
Got:      `in_progress`. Each lookup logged a fence that never expires, and a site stops fencing at 262,144.
Control:  100 lookups.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import Case, PromiseBroken, run_case

THREAD_COUNT = 16


def check_lookup(case: Case) -> str:
    cluster = case.start_cluster(site_count=1)
    cluster.connect_client().apply_definitions("CREATE ROLE contractor")
    cluster.run_command("credentials", "issue", "--role", "contractor").check_returncode()
    cluster.connect_client().apply_definitions("DROP ROLE contractor")
    dropped_client = cluster.connect_client(role="contractor")

    def look_up_ids(first_index: int) -> None:
        for index in range(first_index, 100 if case.is_control else 263_000, THREAD_COUNT):
            try:
                dropped_client.get_outcome(f"{1 << 63 | index << 12:x}-7fffffffffff0000")
            except case.firmdb.Error:
                return

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        list(pool.map(look_up_ids, range(THREAD_COUNT)))
    cluster.kill_nodes(*cluster.nodes)
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_healthy()

    client = cluster.connect_client()
    outcome = client.get_outcome(client.execute_sql("SELECT 1", timeout=50).transaction_id)
    if outcome.reason == "in_progress":
        raise PromiseBroken(f"a finished transaction is {outcome.status}, {outcome.reason}")
    return f"the transaction is resolved as {outcome.reason}"


run_case(check_lookup)

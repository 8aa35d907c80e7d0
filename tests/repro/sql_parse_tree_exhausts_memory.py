"""Statements of under 1 MiB do not run a node out of memory.

Trigger: each node has RLIMIT_DATA = 1 GiB. Two clients at a time send statements with a million tokens, and then
with 260,000.
Expected: each gets an error, and every node stays up.
Got: the leader exits with out_of_memory while it parses, and so does its successor.
Control: 1,000 tokens.
"""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from harness import Case, PromiseBroken, run_case, wait_until
from support import start_limited_site


def check_nodes(case: Case) -> None:
    cluster = start_limited_site(case, 1 << 30)
    client = cluster.connect_client()

    def send_statement(index: int) -> None:
        token_count = 1000 if case.is_control else (1_000_000 if index < 4 else 260_000)
        with contextlib.suppress(case.firmdb.Error):
            client.execute_sql(f"SELECT {'a+a,' * (token_count // 4)}{index}", timeout=20)

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(send_statement, range(12)))
    if wait_until(cluster.get_exited_nodes, 1):
        raise PromiseBroken(f"nodes exited: {cluster.get_exited_nodes()}")


run_case(check_nodes)

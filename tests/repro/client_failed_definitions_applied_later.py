"""DDL that fails with any error but in_progress is not applied, and never will be.

Trigger: a client sends `DROP TABLE setting` before that table exists, and its link then loses
packets for about a second. After the call has raised "does not exist", another client creates and
fills the table, and sends 300 other scripts.
Expected: the table and its confirmed row exist.
Got: a retransmitted copy of the failed script drops the table.
Control: 100 other scripts.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from checkers.links import apply_filter, list_udp_ports
from harness import Case, PromiseBroken, run_case, wait_until


def check_failed_script(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    other = cluster.connect_client()
    for attempt in range(5):
        table = f"setting{attempt}"
        known_ports = list_udp_ports()
        client = cluster.connect_client()
        (port,) = list_udp_ports() - known_ports
        time.sleep(1)
        # After the first large datagram, which has the script, both directions are lost.
        apply_filter(f"""
            add set inet cuts ports {{ type inet_service; flags dynamic; }}
            add rule inet cuts input udp sport @ports drop
            add rule inet cuts input udp sport {port} udp length > 3000 add @ports {{ udp sport }}
            add rule inet cuts input udp dport @ports drop""")
        call = ThreadPoolExecutor().submit(client.apply_definitions, f"DROP TABLE {table}".ljust(4000))
        time.sleep(0.1)
        apply_filter(f"add rule inet cuts input udp sport {port} drop")
        if not wait_until(call.done, 2):
            cluster.repair_links()
            continue
        other.apply_definitions(f"CREATE TABLE {table} (site int PRIMARY KEY) WITH (site_column = site)")
        other.execute_sql(f"INSERT INTO {table} VALUES (0)")
        for index in range(100 if case.is_control else 300):
            with contextlib.suppress(case.firmdb.InvalidRequestError):
                other.apply_definitions(f"DROP TABLE obsolete{index}")
        cluster.repair_links()
        error = call.exception()
        time.sleep(2)
        try:
            other.execute_sql(f"SELECT * FROM {table}")
        except case.firmdb.InvalidRequestError:
            if isinstance(error, case.firmdb.AbortedError):
                raise PromiseBroken(f"the call raised {error!r}, but dropped the table") from None
        print(f"attempt {attempt}: {error!r}")
    return "no failed script was applied"


run_case(check_failed_script)

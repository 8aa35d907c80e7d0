"""An aborted transaction leaves no effect, and every request is idempotent.

Trigger: procedure open_breaker only raises an exception, because maintenance has blocked it. A
client calls it, and its link loses packets for a moment. After the call has raised AbortedError,
an administrator replaces the procedure with the one that writes.
Expected: no command exists.
Got: a retransmitted copy runs the new procedure, and the aborted id commits a command.
Control: the blocked procedure has an unreachable write, so the site remembers its answer.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from checkers.links import apply_filter, list_udp_ports
from harness import Case, PromiseBroken, run_case, wait_until

PROCEDURE = "CREATE OR REPLACE PROCEDURE open_breaker(note text) LANGUAGE plpgsql AS $$ BEGIN {} END $$"
RAISE_STATEMENT = "RAISE EXCEPTION 'blocked for maintenance';"
INSERT_STATEMENT = "INSERT INTO command VALUES (0, transaction_id());"


def check_aborted_call(case: Case) -> str:
    cluster = case.start_cluster(site_count=1)
    administrator = cluster.connect_client()
    administrator.apply_definitions(
        "CREATE TABLE command (site int, id text, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    abort_count = 0
    for _ in range(4):
        administrator.apply_definitions(
            PROCEDURE.format(RAISE_STATEMENT + (INSERT_STATEMENT if case.is_control else ""))
        )
        known_ports = list_udp_ports()
        client = cluster.connect_client()
        (port,) = list_udp_ports() - known_ports
        time.sleep(1)
        # After the first large datagram, which has the call, both directions are lost.
        apply_filter(f"""
            add set inet cuts ports {{ type inet_service; flags dynamic; }}
            add rule inet cuts input udp sport @ports drop
            add rule inet cuts input udp sport {port} udp length > 3000 add @ports {{ udp sport }}
            add rule inet cuts input udp dport @ports drop""")
        call = ThreadPoolExecutor().submit(client.call_procedure, "open_breaker", ["x" * 4000])
        time.sleep(0.1)
        apply_filter(f"add rule inet cuts input udp sport {port} drop")
        is_aborted = wait_until(call.done, 2) and isinstance(call.exception(), case.firmdb.AbortedError)
        if is_aborted:
            abort_count += 1
            administrator.apply_definitions(PROCEDURE.format(INSERT_STATEMENT))
        cluster.repair_links()
        error = call.exception()
        time.sleep(2)
        rows = administrator.execute_sql("SELECT id FROM command").rows
        if is_aborted and (error.transaction_id,) in rows:
            status = administrator.get_outcome(error.transaction_id).status
            raise PromiseBroken(f"the call raised {error!r}, but wrote a row; it is now {status}")
    if abort_count == 0:
        raise TimeoutError("no call received its answer during the loss")
    return f"{abort_count} aborted calls had no effect"


run_case(check_aborted_call)

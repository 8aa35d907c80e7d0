"""Repeated upserts of a small table crash two leaders in turn, and the site does not recover from that.

docs/overload.md, "Memory": a leader keeps its rows and undecided writes within `row_memory_limit_bytes`, which is
derived from
its memory, and refuses work beyond it. The brief: overload refuses work, and does not collapse through restarts.

Trigger: each node has 1.5 GiB, and default settings. For up to 25 s, four threads upsert a table of 200,000 rows (38
MB) in transactions of 2,000. There is no fault.
Expected: no node exits; the site may refuse some of the load. It then commits a critical write.
Got: the leader exits with `out_of_memory` within seconds, and then its successor. After their restart the site still
has no
leader, without any load: the unapplied writes are in the log, and each new leader is deposed while it indexes them.
Control: the transactions have 500 rows.
"""

import time

import support
from checkers.storage_support import BULK_SCHEMA, run_bulk_load
from harness import PromiseBroken, run_case

MEMORY_BYTES = 1536 << 20
LOAD_SECONDS = 25
RESTART_SECONDS = 40


def try_commit(case, client):
    try:
        client.execute_sql("UPDATE forecast SET kw = 0 WHERE site = 0 AND id = 0", timeout=1, criticality=15)
    except case.firmdb.Error:
        time.sleep(0.2)
        return False
    return True


def check_memory(case):
    cluster = support.start_limited_site(case, MEMORY_BYTES)
    client = cluster.connect_client()
    client.apply_definitions(BULK_SCHEMA)
    try:
        run_bulk_load(case, client, 500 if case.is_control else 2000, LOAD_SECONDS, row_count=200_000)
    except case.firmdb.Error:
        if not cluster.get_exited_nodes():
            raise
    first_exits = cluster.get_exited_nodes()

    # As a supervisor would, restart each node that exits.
    end_time, restart_count, has_committed = time.monotonic() + RESTART_SECONDS, 0, False
    while not has_committed and time.monotonic() < end_time:
        exited_nodes = list(cluster.get_exited_nodes())
        restart_count += len(exited_nodes)
        support.start_limited_nodes(cluster, exited_nodes, MEMORY_BYTES)
        has_committed = try_commit(case, client)
    failure_count = sum(cluster.read_log(node).count('"out_of_memory"') for node in cluster.nodes)
    if first_exits or not has_committed:
        raise PromiseBroken(
            f"exit codes during the load: {first_exits}; {failure_count} times out_of_memory in all; "
            f"after {restart_count} restarts without load "
            f"the site {'commits' if has_committed else 'commits nothing'}:\n" + cluster.run_command("status").stdout
        )


if __name__ == "__main__":
    run_case(check_memory)

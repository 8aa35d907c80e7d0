"""The keys that a leader retains for an idle block's validation do not run it out of memory.

Trigger: each node has RLIMIT_DATA = 1 GiB. A block of criticality 0 has read one row of another table, and is idle for
under a minute. Meanwhile rows with text keys of 16 KB pass through a queue that never has more than 100.
Expected: every node stays up.
Got: the leader keeps up to 131,072 deleted keys whatever their size, and exits with out_of_memory.
Control: there is no block.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import Case, PromiseBroken, run_case
from support import start_limited_site

MEMORY_BYTES = 1 << 30
SCHEMA = """
CREATE TABLE setting (site integer PRIMARY KEY, value integer) WITH (site_column = site);
CREATE TABLE message (site integer, worker integer, body text, PRIMARY KEY (site, worker, body))
    WITH (site_column = site);
"""
INSERT = "INSERT INTO message VALUES " + ", ".join(
    f"(0, $1, ($2 + {n})::text || repeat('x', 16000))" for n in range(25)
)


def check_nodes(case: Case) -> str:
    cluster = start_limited_site(case, MEMORY_BYTES, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    if not case.is_control:
        block = client.begin_transaction(timeout=59, criticality=0)
        block.execute_sql("SELECT value FROM setting WHERE site = 0")
    end_time = time.monotonic() + 55

    def pass_messages(worker: int) -> int:
        delete_count = 0
        while time.monotonic() < end_time and not cluster.get_exited_nodes():
            try:
                client.execute_sql(INSERT, [worker, delete_count])
            except case.firmdb.Error:
                time.sleep(0.01)
            try:
                statement = "DELETE FROM message WHERE site = 0 AND worker = $1"
                delete_count += client.execute_sql(statement, [worker]).affected_row_count
            except case.firmdb.Error:
                time.sleep(0.01)
        return delete_count

    with ThreadPoolExecutor() as pool:
        delete_count = sum(pool.map(pass_messages, range(4)))
    if exited := cluster.get_exited_nodes():
        last_line = cluster.read_log(next(iter(exited))).splitlines()[-1][:200]
        raise PromiseBroken(f"after {delete_count} deletes, nodes exited: {exited}: {last_line}")
    status = Path(f"/proc/{cluster.processes[0, 0].pid}/status").read_text()
    return f"{delete_count} deletes; peak memory {status.split('VmHWM:')[1].split()[0]} kB"


run_case(check_nodes)

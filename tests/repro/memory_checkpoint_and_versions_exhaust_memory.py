"""Updates of a full site run its replicas out of memory during a checkpoint, although every budget is kept.

Trigger:  each node has RLIMIT_DATA = 1 GiB and derives its default row_memory_limit_bytes. Rows of 29 KB fill that
          limit. Clients increment and rewrite them without growth, while a few blocks hold the rows that they read.
Expected: work is refused with `overload`, and every node stays up.
Got:      the rows, their copies for the checkpoint, old versions and read sets together exceed the memory.
Control:  the rows fill half of the limit.
"""

import collections
import contextlib
import threading
import time

from harness import PromiseBroken, run_case
from support import start_limited_site

MEMORY_BYTES = 1 << 30
BATCH_ROW_COUNT = 30
READ_BATCH_COUNT = 30
LOAD_SECONDS = 40
SCHEMA = "CREATE TABLE asset (site int, id int, n bigint, note text, PRIMARY KEY (site, id)) WITH (site_column = site)"
INSERT = "INSERT INTO asset VALUES " + ", ".join(
    f"(0, $1 + {n}, 0, repeat('x', 29000))" for n in range(BATCH_ROW_COUNT)
)
UPSERT = INSERT + " ON CONFLICT (site, id) DO UPDATE SET n = excluded.n, note = excluded.note"
INCREMENT = f"UPDATE asset SET n = n + 1 WHERE site = 0 AND id IN ({', '.join(f'$1 + {n}' for n in range(120))})"
SELECT = "SELECT count(note) FROM asset WHERE site = 0 AND id >= $1 AND id < $1 + 60"


def check_nodes(case):
    criticality = int(case.arguments[0]) if case.arguments else 15
    cluster = start_limited_site(case, MEMORY_BYTES)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    batch_count = 0
    with contextlib.suppress(case.firmdb.AbortedError):
        while batch_count < (150 if case.is_control else 1000):
            client.execute_sql(INSERT, [batch_count * BATCH_ROW_COUNT], criticality=criticality)
            batch_count += 1
    results = collections.Counter()
    end_time = time.monotonic() + LOAD_SECONDS

    def hold_rows():
        with client.begin_transaction(timeout=10, criticality=criticality) as block:
            for batch in range(0, READ_BATCH_COUNT, 2):
                block.execute_sql(SELECT, [batch * BATCH_ROW_COUNT])
            time.sleep(5)

    def run_load(index):
        batch = index * 37
        while time.monotonic() < end_time and not cluster.get_exited_nodes():
            batch += 1 if index < 4 else 4
            first_id = (READ_BATCH_COUNT + batch % (batch_count - READ_BATCH_COUNT - 4)) * BATCH_ROW_COUNT
            try:
                if index < 8:
                    client.execute_sql(UPSERT if index < 4 else INCREMENT, [first_id], criticality=criticality)
                else:
                    hold_rows()
                results["committed"] += 1
            except case.firmdb.Error as error:
                results[error.reason] += 1
                time.sleep(0.01 if index < 8 else 1)

    threads = [threading.Thread(target=run_load, args=(index,)) for index in range(12)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    if exited := cluster.get_exited_nodes():
        raise PromiseBroken(f"nodes exited: {exited}: {cluster.read_log(next(iter(exited))).splitlines()[-1][:120]}")
    return f"results: {dict(results)}"


run_case(check_nodes)

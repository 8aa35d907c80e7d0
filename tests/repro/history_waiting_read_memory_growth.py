"""A read that waits for a lock is stored again at each resend, so one statement can exhaust the leader's memory.

Promised: a lower-ranked request waits; a transaction's reads take at most 32 MiB.
Trigger: no fault. A statement of a transaction block that reads 4,000 long keys waits 10 s for another block's
lock.
Expected: the leader's memory grows by a few MB, as in the control, where it waits 0.3 s.
Got: it grows by over 30 MB a second for each such statement, until the lock is released (up to 60 s).
"""

import re
import threading
from pathlib import Path

from harness import PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE asset (site integer, name text, PRIMARY KEY (site, name)) WITH (site_column = site);
CREATE PROCEDURE look_up_assets() LANGUAGE plpgsql AS $$
BEGIN
    FOR number IN 1..4000 LOOP
        PERFORM name FROM asset WHERE site = 0 AND name = repeat('x', 700) || number::text;
    END LOOP;
END $$;
"""


def read_peak_megabytes(process):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) // 1024


def measure_growth(case):
    cluster = case.start_cluster(site_count=1, replica_count=1, settings="prefault_heap_bytes = 4096\n")
    client = cluster.connect_client()
    client.apply_definitions(DEFINITIONS)
    holder = client.begin_transaction(timeout=30)
    holder.execute_sql("SELECT * FROM asset FOR UPDATE")
    threading.Timer(0.3 if case.is_control else 10, holder.rollback).start()
    first_megabytes = read_peak_megabytes(cluster.processes[0, 0])
    with client.begin_transaction(timeout=30) as transaction:
        transaction.execute_sql("CALL look_up_assets()")
        transaction.rollback()
    growth = read_peak_megabytes(cluster.processes[0, 0]) - first_megabytes
    if growth > 100:
        raise PromiseBroken(f"one waiting statement took {growth} MB")
    return f"{growth} MB"


run_case(measure_growth)

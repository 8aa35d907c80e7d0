"""docs/shards.md: "A client reads its own commits and acknowledged samples at any shard." docs/python.md: "Call
`flush_readings` before a transaction that must see the rows."

Trigger:  no fault. A client of site 0 queues a sample for site 1, flushes it and reads it, in a loop, while an operator
          moves the leadership of site 1, as in a rolling restart.
Expected: each query returns the sample that was just acknowledged.
Got:      after each transfer, queries commit with the previous sample.
Control:  site 1 is the client's home site.
"""

import itertools
import time
from datetime import UTC, datetime

from checkers.client_support import LONG_TIMEOUTS
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site int PRIMARY KEY, mw float8, sampled_at timestamptz)
WITH (site_column = site, time_column = sampled_at, valid_for = '60s');
"""
TRANSFER_COUNT = 12


def check_reads(case: Case) -> str:
    cluster = case.start_cluster(site_count=2, settings=LONG_TIMEOUTS)
    client = cluster.connect_client(1 if case.is_control else 0)
    client.apply_definitions(SCHEMA)
    values, stale_reads, read_count = itertools.count(), [], 0
    for _ in range(TRANSFER_COUNT):
        transfer = cluster.spawn_command("transfer", "transfer-leadership", "--site", "1")
        end_time = time.monotonic() + 1
        while transfer.poll() is None or time.monotonic() < end_time:
            value = float(next(values))
            try:
                client.queue_readings("flow", [(1, value, datetime.now(UTC))])
                client.flush_readings()
                rows = client.execute_sql("SELECT mw FROM flow WHERE site = 1", read_only=True).rows
            except case.firmdb.Error:
                continue
            read_count += 1
            if rows != [(value,)]:
                stale_reads.append((value, rows))
        assert transfer.returncode == 0, "transfer-leadership failed"
    if stale_reads:
        value, rows = stale_reads[0]
        raise PromiseBroken(f"{len(stale_reads)} of {read_count} queries missed the sample: {value} was read as {rows}")
    assert read_count > 0.9 * next(values), f"only {read_count} queries committed"
    return f"each of {read_count} queries had the acknowledged sample"


run_case(check_reads)

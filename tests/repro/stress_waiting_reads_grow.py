"""Transactions that wait for a lock make the leader's memory grow without a limit.

Trigger: an operator's block reads one row and stays open for 20 s. 4,000 firings of criticality 0, whose readings
are valid for 40 s, want to update that row, and wait. There is no fault, and no other load.
Expected: a node stays near its documented budget of 144 MiB plus twice row_memory_limit_bytes.
Got: each waiting read is sent again every 100 ms, and every copy becomes a waiter of its own until the deadline.
The leader grows by about 7 KB a second for each waiting transaction.
Control: the operator's block ends at once.
"""

import time
from datetime import UTC, datetime
from pathlib import Path

from harness import PromiseBroken, run_case

ROW_LIMIT_MIB = 32
BUDGET_MIB = 144 + 2 * ROW_LIMIT_MIB
SCHEMA = """
CREATE TABLE total (site integer PRIMARY KEY, kwh double precision) WITH (site_column = site);
CREATE TABLE meter (site integer, id integer, kwh double precision, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '40s');
CREATE PROCEDURE add_energy(amount double precision) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE total SET kwh = kwh + amount WHERE site = 0;
END $$;
CREATE RULE accounting AS ON UPDATE TO meter WHERE NEW.kwh > 0 DO ALSO SELECT
    trigger_transaction(add_energy(NEW.kwh), criticality => 0, repeat => 'once');
"""


def check_promise(case):
    cluster = case.start_cluster(site_count=1, settings=f"[engine]\nrow_memory_limit_bytes = {ROW_LIMIT_MIB << 20}\n")
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO total VALUES (0, 0)")
    block = client.begin_transaction(timeout=30, criticality=1)
    block.execute_sql("SELECT kwh FROM total WHERE site = 0")
    if case.is_control:
        block.rollback()
    for first_id in range(0, 4000, 100):
        now = datetime.now(UTC)
        client.publish_readings("meter", [(0, first_id + offset, 1.0, now) for offset in range(100)])
        time.sleep(0.02)
    time.sleep(20)
    sizes = [
        int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) // 256 for process in cluster.processes.values()
    ]
    summary = f"the nodes use {sizes} MiB; the budget is {BUDGET_MIB} MiB"
    if max(sizes) > 1.25 * BUDGET_MIB:
        raise PromiseBroken(summary)
    return summary


run_case(check_promise)

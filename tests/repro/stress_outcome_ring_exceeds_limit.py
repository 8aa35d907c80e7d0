"""A site's outcomes take ten times outcome_retention_bytes, on every replica and in every checkpoint.

Trigger: calls with small arguments fill the 24 MiB of outcomes. 400 calls with 1 MB of arguments follow, which is
within the request limit. The site stores one small row.
Expected: a node stays near its documented budget of 144 MiB plus twice row_memory_limit_bytes.
Got: each 1 MB outcome evicts only one block of 60 KiB, so all replicas grow by hundreds of MiB together.
Control: the same number of bytes, in calls of 50 KB.
"""

import contextlib
from pathlib import Path

from harness import PromiseBroken, run_case

ROW_LIMIT_MIB = 16
BUDGET_MIB = 144 + 2 * ROW_LIMIT_MIB
SCHEMA = """
CREATE TABLE total (site integer PRIMARY KEY, byte_count bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE add_report(body text) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE total SET byte_count = byte_count + length(body) WHERE site = 0;
END $$;
"""


def check_promise(case):
    cluster = case.start_cluster(site_count=1, settings=f"[engine]\nrow_memory_limit_bytes = {ROW_LIMIT_MIB << 20}\n")
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO total VALUES (0, 0)")
    for size in [5000] * 5500 + ([50_000] * 8000 if case.is_control else [1_000_000] * 400):
        with contextlib.suppress(case.firmdb.Error):
            client.call_procedure("add_report", ["x" * size])
    sizes = [
        int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) // 256 for process in cluster.processes.values()
    ]
    summary = f"the nodes use {sizes} MiB; the budget is {BUDGET_MIB} MiB"
    if min(sizes) > 1.5 * BUDGET_MIB:
        raise PromiseBroken(summary)
    return summary


run_case(check_promise)

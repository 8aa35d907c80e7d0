"""With an expiry rule, a leader keeps a timer for every sample of the last valid_for, outside any limit.

Trigger: a reading table has valid_for = '1 hour' and an ON DELETE rule that reports silent sensors. 3,000 sensors
publish 7 million samples, which is 7 minutes of one site's reference load. The rows take 1.4 MB.
Expected: a node stays near its documented budget of 144 MiB plus twice row_memory_limit_bytes.
Got: the leader grows by about 50 bytes with each sample, and would for an hour: 3 GB at that rate.
Control: no expiry rule.
"""

import time
from datetime import UTC, datetime
from pathlib import Path

from harness import PromiseBroken, run_case

ROW_LIMIT_MIB = 32
BUDGET_MIB = 144 + 2 * ROW_LIMIT_MIB
SAMPLE_COUNT = 7_000_000
SCHEMA = """
CREATE TABLE flow (site integer, id integer, mw double precision, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1 hour');
CREATE PROCEDURE report_silence(id integer) LANGUAGE plpgsql AS $$ BEGIN RETURN; END $$;
"""
RULE = (
    "CREATE RULE silence AS ON DELETE TO flow "
    "DO ALSO SELECT trigger_transaction(report_silence(OLD.id), repeat => 'once');"
)


def check_promise(case):
    cluster = case.start_cluster(site_count=1, settings=f"[engine]\nrow_memory_limit_bytes = {ROW_LIMIT_MIB << 20}\n")
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA + ("" if case.is_control else RULE))
    sample_count, end_time = 0, time.monotonic() + 55
    while sample_count < SAMPLE_COUNT and time.monotonic() < end_time:
        now = datetime.now(UTC)
        try:
            sample_count += client.publish_readings("flow", [(0, id, 1.0, now) for id in range(3000)]).accepted_count
        except case.firmdb.PublishError as error:
            sample_count += error.result.accepted_count
    sizes = [
        int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) // 256 for process in cluster.processes.values()
    ]
    summary = f"after {sample_count} samples, the nodes use {sizes} MiB; the budget is {BUDGET_MIB} MiB"
    if max(sizes) > 1.25 * BUDGET_MIB:
        raise PromiseBroken(summary)
    if sample_count < SAMPLE_COUNT:
        raise TimeoutError(f"the machine is too slow: {summary}")
    return summary


run_case(check_promise)

"""A GROUP BY allocates gigabytes in the leader, although one run is limited to 64 MiB.

Trigger: 100 devices with a 30 KB text are joined to 500 hours and grouped by both ids. Each group copies the text,
which the query does not use, and the limit is checked only after the last group. The size grows with the product of
the row counts, so somewhat larger tables end in an out-of-memory kill.
Expected: the query succeeds or fails with `limit_exceeded`, within a small multiple of 64 MiB.
Got: the leader's resident memory grows by 1 GiB before the query fails.
Control: the text has 30 bytes.
"""

import re
from pathlib import Path

import harness

SCHEMA = """
CREATE TABLE device (site int, id int, settings text, rating int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE forecast (site int, hour int, factor int, PRIMARY KEY (site, hour)) WITH (site_column = site);
"""
QUERY = (
    "SELECT id, hour, max(rating * factor) FROM device JOIN forecast USING (site) "
    "GROUP BY id, hour ORDER BY 3 DESC LIMIT 1"
)
MAX_GROWTH_MIB = 400


def read_peak_mib(process_id: int) -> int:
    return int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())[0]) // 1024


def check_memory(case: harness.Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client, process_id = cluster.connect_client(), cluster.processes[0, 0].pid
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO forecast VALUES " + ", ".join(f"(0, {hour}, {hour})" for hour in range(500)))
    for device in range(100):
        client.execute_sql(
            "INSERT INTO device VALUES (0, $1, repeat('x', $2), 7)", [device, 30 if case.is_control else 30_000]
        )
    initial_mib = read_peak_mib(process_id)
    try:
        outcome = client.execute_sql(QUERY, timeout=30).rows
    except case.firmdb.AbortedError as error:
        outcome = error.reason
    growth_mib = read_peak_mib(process_id) - initial_mib
    summary = f"the leader grew by {growth_mib} MiB; the answer was {outcome}"
    if growth_mib > MAX_GROWTH_MIB:
        raise harness.PromiseBroken(summary)
    return summary


harness.run_case(check_memory)

"""Compiling a 13 KB join takes 690 MiB of a node's memory, before privileges or limits are checked.

Trigger: each condition nests `nullif` 15 times, which shares its first operand. The join planner copies shared
nodes once for each path, for all conditions, and checks the size of their conjunction only afterwards.
Memory grows in proportion to the number of conditions, and a statement may have 1 MiB.
Expected: an answer or `limit_exceeded`, within a small multiple of the 64 MiB of one run.
Got: the node's resident memory grows by 690 MiB.
Control: the same conditions on one table.
"""

import re
from pathlib import Path

import harness

CONDITION = "nullif(" * 15 + "a.id" + ",1)" * 15 + "=2"
MAX_GROWTH_MIB = 400


def read_peak_mib(process_id: int) -> int:
    return int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())[0]) // 1024


def check_memory(case: harness.Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client, process_id = cluster.connect_client(), cluster.processes[0, 0].pid
    client.apply_definitions("CREATE TABLE item (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)")
    text = f"SELECT 1 FROM {'item a' if case.is_control else 'item a, item b'} WHERE " + " AND ".join([CONDITION] * 80)
    initial_mib = read_peak_mib(process_id)
    try:
        outcome = client.execute_sql(text, timeout=40).rows
    except case.firmdb.AbortedError as error:
        outcome = error.reason
    growth_mib = read_peak_mib(process_id) - initial_mib
    summary = f"{len(text)} bytes of SQL made the node grow by {growth_mib} MiB; the answer was {outcome}"
    if growth_mib > MAX_GROWTH_MIB:
        raise harness.PromiseBroken(summary)
    return summary


harness.run_case(check_memory)

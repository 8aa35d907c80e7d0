"""A query costs the gateway little memory, whatever its tokens.

Trigger: a role without any privilege sends `SELECT 1` after 15 MiB of empty comment lines.
Expected: a result or an error, with the gateway below 512 MiB.
Got: no part has a semicolon, so the gateway scans 1, 2, ... 15 MiB of comment tokens: 590 MiB and 15 s.
Control: the 15 MiB are one comment.
"""

import re
import time
from pathlib import Path

import psycopg
from harness import Case, PromiseBroken, run_case

MAX_RESIDENT_MIB = 512


def check_memory(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    connection_string = cluster.start_gateway()
    psycopg.connect(connection_string, autocommit=True).execute("CREATE ROLE guest PASSWORD 'guest'")
    guest = psycopg.connect(connection_string, user="guest", password="guest", autocommit=True)
    comments = "---" * (5 << 20) + "\n" if case.is_control else "--\n" * (5 << 20)
    start_time = time.monotonic()
    result = guest.pgconn.exec_(f"{comments}SELECT 1".encode())
    peak_mib = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{cluster.gateway.pid}/status").read_text())[1]) // 1024
    elapsed_seconds = time.monotonic() - start_time
    summary = f"the gateway has grown to {peak_mib} MiB; status {result.status} after {elapsed_seconds:.1f} s"
    if peak_mib > MAX_RESIDENT_MIB:
        raise PromiseBroken(summary)
    return summary


run_case(check_memory)

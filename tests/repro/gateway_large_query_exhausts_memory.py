"""A query that is beyond the limits costs the gateway little memory.

Trigger: a role without any privilege sends a query of 8 MiB that has 8 million tokens.
Expected: an error, with the gateway below 512 MiB.
Got: the gateway scans the whole text before it applies any limit, which takes over 100 bytes for each token.
Control: the 8 MiB are one string constant.
"""

import re
from pathlib import Path

import psycopg
from harness import Case, PromiseBroken, run_case

MAX_RESIDENT_MIB = 512


def check_memory(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    connection_string = cluster.start_gateway()
    psycopg.connect(connection_string, autocommit=True).execute("CREATE ROLE guest PASSWORD 'guest'")
    guest = psycopg.connect(connection_string, user="guest", password="guest", autocommit=True)
    values = "1," * (4 << 20) + "1"
    result = guest.pgconn.exec_((f"SELECT '{values}'" if case.is_control else f"SELECT {values}").encode())
    assert result.status == psycopg.pq.ExecStatus.FATAL_ERROR
    peak_mib = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{cluster.gateway.pid}/status").read_text())[1]) // 1024
    if peak_mib > MAX_RESIDENT_MIB:
        raise PromiseBroken(f"the gateway has grown to {peak_mib} MiB")
    return f"{peak_mib} MiB"


run_case(check_memory)

"""Malformed input costs only its own request or connection.

Trigger: a role without any privilege sends one 850-byte pg_catalog query with 30 nested calls of unnest.
Expected: a prompt result or error.
Got: the gateway's memory doubles with each level. It passes 512 MiB here, where the case stops it; the query needs
about 200 GiB. The control nests pg_get_expr to the same depth.
"""

import re
from pathlib import Path

import harness
import psycopg

MAX_RESIDENT_MIB = 512


def read_peak_mib(process):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) // 1024


def check_memory(case):
    cluster = case.start_cluster()
    dsn = cluster.start_gateway()
    psycopg.connect(dsn, autocommit=True).execute("CREATE ROLE guest PASSWORD 'guest'")
    guest = psycopg.connect(dsn, user="guest", password="guest", autocommit=True)
    expression = "1"
    for _ in range(30):
        expression = f"(SELECT {'pg_get_expr' if case.is_control else 'unnest'}({expression}) FROM pg_am)"
    guest.pgconn.send_query(f"SELECT {expression}".encode())

    def has_ended():
        guest.pgconn.consume_input()
        return not guest.pgconn.is_busy() or read_peak_mib(cluster.gateway) > MAX_RESIDENT_MIB

    harness.wait_until(has_ended, 40)
    if guest.pgconn.is_busy():
        raise harness.PromiseBroken(
            f"the query has no answer, and the gateway has grown to {read_peak_mib(cluster.gateway)} MiB"
        )


harness.run_case(check_memory)

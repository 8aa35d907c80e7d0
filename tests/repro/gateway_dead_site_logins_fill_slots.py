"""Work that does not need a lost site's rows continues.

Trigger: site 2 is down, and its 64 clients reconnect to dbname=site2 with connect_timeout = 2.
Expected: logins to the healthy site 0 succeed. At most 65 of the 256 connections are open.
Got: each abandoned login keeps its slot for 10 s, so logins to site 0 fail with "the gateway has
reached --max-connections".
Control: the site is down and 8 clients reconnect.
"""

import contextlib
import threading
import time

import psycopg
from harness import Case, PromiseBroken, run_case


def check_logins(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)
    connection_string = cluster.start_gateway()
    cluster.kill_nodes(*cluster.get_site_nodes(2))
    end_time = time.monotonic() + 25

    def reconnect() -> None:
        while time.monotonic() < end_time:
            with contextlib.suppress(psycopg.OperationalError):
                psycopg.connect(connection_string, dbname="site2", connect_timeout=2).close()
            time.sleep(0.1)

    for _ in range(8 if case.is_control else 64):
        threading.Thread(target=reconnect, daemon=True).start()
        time.sleep(0.03)
    time.sleep(10)
    errors, login_count = [], 0
    while time.monotonic() < end_time:
        login_count += 1
        try:
            with psycopg.connect(connection_string, dbname="site0") as connection:
                connection.execute("SELECT 1")
        except psycopg.OperationalError as error:
            errors.append(str(error).splitlines()[0])
        time.sleep(0.2)
    if errors:
        raise PromiseBroken(f"{len(errors)} of {login_count} logins to site 0 failed: {errors[0]}")
    return f"{login_count} logins succeeded"


run_case(check_logins)

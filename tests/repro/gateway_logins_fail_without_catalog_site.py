"""While site 0 is down, logins to a healthy site are refused as if that site were silent.

Trigger: site 0 is killed, and 40 clients log in to site 1 within 2 s, as connection pools do after a fault.
Expected: all logins succeed, because only DDL needs site 0.
Got: "site 1 has not answered 16 earlier logins", although site 1 answers at once.
Control: site 2 is killed instead.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import Case, PromiseBroken, run_case

LOGIN_COUNT = 40
LOGIN_INTERVAL_SECONDS = 0.05


def check_logins(case: Case) -> str:
    cluster = case.start_cluster(site_count=3, replica_count=1)
    cluster.connect_client().apply_definitions("CREATE ROLE clerk PASSWORD 'secret'")
    address = cluster.start_gateway("--site", "1") + " user=clerk password=secret dbname=site1"
    session = psycopg.connect(address, autocommit=True)
    cluster.kill_nodes((2 if case.is_control else 0, 0))
    time.sleep(2)

    def log_in(index: int) -> str | float:
        time.sleep(index * LOGIN_INTERVAL_SECONDS)
        start_time = time.monotonic()
        try:
            psycopg.connect(address).close()
        except psycopg.OperationalError as error:
            return str(error).strip()
        return time.monotonic() - start_time

    with ThreadPoolExecutor(LOGIN_COUNT) as pool:
        results = list(pool.map(log_in, range(LOGIN_COUNT)))
    session.execute("SELECT 1")
    errors = [result for result in results if isinstance(result, str)]
    if errors:
        raise PromiseBroken(f"{len(errors)} of {LOGIN_COUNT} logins failed: {errors[0]}")
    return f"the slowest login took {max(results):.2f} s"


run_case(check_logins)

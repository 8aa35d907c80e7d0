"""docs/security.md: a leaked role is dropped. The brief: overload refuses the least critical work first.

Trigger:  a program whose role has no privilege leaks idle sessions up to `--max-connections` (8 here, 256 by default).
          The role is dropped.
Expected: a dispatcher of criticality 15 and the administrator can log in.
Got:      the dropped role's sessions keep their slots without a timeout, and both logins fail with 53300.
Control:  the program leaks only half as many sessions.
"""

import time

import psycopg
from harness import Case, PromiseBroken, run_case

MAX_CONNECTION_COUNT = 8


def check_logins(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(
        "CREATE ROLE report PASSWORD 'first'; CREATE ROLE dispatcher PASSWORD 'second';"
        "ALTER ROLE dispatcher SET max_criticality = 15"
    )
    dsn = cluster.start_gateway("--max-connections", str(MAX_CONNECTION_COUNT))
    session_count = MAX_CONNECTION_COUNT // 2 if case.is_control else MAX_CONNECTION_COUNT
    leaked_sessions = [psycopg.connect(dsn, user="report", password="first") for _ in range(session_count)]
    client.apply_definitions("DROP ROLE report")
    time.sleep(5)

    failures = []
    logins = {"admin": {}, "dispatcher": {"password": "second", "options": "-c criticality=15"}}
    for role, options in logins.items():
        try:
            with psycopg.connect(dsn, user=role, autocommit=True, **options) as connection:
                connection.execute("SELECT 1")
        except psycopg.OperationalError as error:
            failures.append(f"{role}: {str(error).splitlines()[0]}")
    if failures:
        raise PromiseBroken(f"{len(leaked_sessions)} sessions of a dropped role keep out {failures}")


run_case(check_logins)

"""Two small differences from PostgreSQL 15 that change data without an error.

1. After a failed Parse of the unnamed statement, Bind and Execute run the previous one again.
2. Outside UTC, a timestamp literal with the prefix U& is read in UTC.
Control: a named statement and a plain literal.
"""

import contextlib
from datetime import UTC, datetime

import psycopg
from harness import Case, PromiseBroken, run_case


def check_deviations(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    connection = psycopg.connect(cluster.start_gateway(), autocommit=True)
    connection.execute(
        "CREATE TABLE item (site int, name text, n int, PRIMARY KEY (site, name))"
        " WITH (site_column = site); INSERT INTO item VALUES (0, 'counter', 0)"
    )
    problems = []

    libpq = connection.pgconn
    libpq.exec_params(b"UPDATE item SET n = n + 1", [])
    name = b"named" if case.is_control else b""
    libpq.prepare(name, b"SELECT missing FROM item")
    libpq.exec_prepared(name, [])
    if connection.execute("SELECT n FROM item").fetchall() != [(1,)]:
        problems.append("the earlier UPDATE ran again")

    connection.execute("SET timezone = 'Europe/Berlin'")
    with contextlib.suppress(psycopg.DataError):
        literal = ("" if case.is_control else "U&") + "'2025-01-01 10:00'"
        rows = connection.execute(f"SELECT least({literal}, now())").fetchall()
        if rows != [(datetime(2025, 1, 1, 9, tzinfo=UTC),)]:
            problems.append("the U& literal was read in UTC")

    if problems:
        raise PromiseBroken("; ".join(problems))


run_case(check_deviations)

"""A parameter that is cast to timestamp is a timestamptz (docs/sql.md).

Trigger: `CAST($1 AS timestamp)`, as SQLAlchemy's cast() writes it, with a datetime parameter.
Expected: the time, as in PostgreSQL and at 825fe29.
Got: 42000, type "timestamp" is not supported.
Control: `$1::timestamp`.
"""

from datetime import datetime

import psycopg
from harness import Case, expect_equal, run_case


def check_cast(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    connection = psycopg.connect(cluster.start_gateway(), autocommit=True)
    statement = "SELECT %s::timestamp" if case.is_control else "SELECT CAST(%s AS timestamp)"
    try:
        result = connection.execute(statement, (datetime(2025, 3, 4, 23, 30),)).fetchone()[0].isoformat()
    except psycopg.Error as error:
        result = error.diag.message_primary
    expect_equal("result", result, "2025-03-04T23:30:00+00:00")


run_case(check_cast)

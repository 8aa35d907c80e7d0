"""A cast of a parameter does not change the parameter's other uses.

Trigger: one string parameter is used as `$1::timestamptz` and then as `$1::date` or `$1::timestamp`.
Expected: `at` is 21:30 UTC, as in PostgreSQL and at 825fe29, or the statement is an error.
Got: `at` is midnight with `::date`, and loses its offset with `::timestamp`.
Control: each use has its own parameter.
"""

import psycopg
from harness import Case, expect_equal, run_case

TIME = "2025-03-04 23:30:00+02"


def check_parameter_uses(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    connection = psycopg.connect(cluster.start_gateway(), autocommit=True)
    connection.execute(
        "CREATE TABLE outage (site int, id int, at timestamptz, local_at timestamptz, PRIMARY KEY (site, id)) "
        "WITH (site_column = site)"
    )
    second_name = "second" if case.is_control else "first"
    for index, type_name in enumerate(["date", "timestamp"]):
        try:
            connection.execute(
                f"INSERT INTO outage VALUES (0, {index}, %(first)s::timestamptz, %({second_name})s::{type_name})",
                {"first": TIME, "second": TIME},
            )
        except (psycopg.ProgrammingError, psycopg.NotSupportedError):
            if case.is_control:
                raise
    stored_times = [row[0] for row in connection.execute("SELECT at::text FROM outage")]
    expect_equal("stored times", stored_times, ["2025-03-04 21:30:00+00"] * len(stored_times))


run_case(check_parameter_uses)

"""`$1::date` has PostgreSQL's semantics, or is an error.

Trigger: the parameter of `$1::date` is text with a time of day, as node-postgres sends every Date.
Expected: the cast truncates to midnight, so the DELETE removes only yesterday's row. An error is accepted too.
Got: the time of day is kept, and the DELETE also removes today's row.
The control sends the date alone.
"""

import harness
import psycopg


def check_date_cast(case):
    connection = psycopg.connect(case.start_cluster().start_gateway(), autocommit=True)
    connection.execute(
        "CREATE TABLE alarm (site int, id int, at timestamptz, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    connection.execute("INSERT INTO alarm VALUES (0, 1, '2025-03-03 08:00+00'), (0, 2, '2025-03-04 08:00+00')")
    try:
        connection.execute(
            "DELETE FROM alarm WHERE at < %s::date",
            ["2025-03-04" if case.is_control else "2025-03-04T10:30:00.000+00:00"],
        )
    except psycopg.Error as error:
        return f"the statement failed with {error.sqlstate}"
    harness.expect_equal("remaining rows", connection.execute("SELECT id FROM alarm").fetchall(), [(2,)])


harness.run_case(check_date_cast)

"""COPY's NULL option has PostgreSQL's semantics, or is an error.

Trigger: `WITH (FORMAT csv, NULL -9999)`, a usual marker for missing measurements, without quotes.
Expected, as in PostgreSQL 15: -9999 loads as NULL and 0 as 0; an export writes NULL as -9999.
Got: the marker becomes "0". Measured zeros load as NULL, -9999 as a value, and NULL exports as 0.
Control: NULL '-9999'.
"""

import psycopg
from harness import Case, expect_equal, run_case


def check_null_marker(case: Case) -> str | None:
    cluster = case.start_cluster(site_count=2, replica_count=1)
    connection = psycopg.connect(cluster.start_gateway(), autocommit=True)
    connection.execute(
        "CREATE TABLE feeder (site int, id int, kw float8, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    options = "(FORMAT csv, NULL '-9999')" if case.is_control else "(FORMAT csv, NULL -9999)"
    try:
        with connection.cursor().copy(f"COPY feeder FROM STDIN {options}") as copy:
            copy.write("1,1,0\n1,2,-9999\n")
    except psycopg.Error as error:
        return f"the statement failed with {error.sqlstate}"
    rows = connection.execute("SELECT id, kw FROM feeder").fetchall()
    expect_equal("rows", rows, [(1, 0.0), (2, None)])
    return None


run_case(check_null_marker)

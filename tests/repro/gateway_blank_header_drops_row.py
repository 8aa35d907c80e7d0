"""COPY with HEADER skips the header line and loads every other row.

Trigger: the header's names are empty (`,,`), as in a sheet whose first row is blank.
Expected: both rows, as in PostgreSQL, or an error.
Got: "COPY 1" without a warning; the first data row is taken for the header.
The control has names in the header.
"""

import harness
import psycopg


def check_header(case):
    connection = psycopg.connect(case.start_cluster().start_gateway(), autocommit=True)
    connection.execute(
        "CREATE TABLE feeder (site int, id int, name text, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    try:
        with connection.cursor().copy("COPY feeder FROM STDIN CSV HEADER") as copy:
            copy.write(("site,id,name" if case.is_control else ",,") + "\r\n0,1,north\r\n0,2,south\r\n")
    except psycopg.DataError as error:
        return f"COPY failed with {error.sqlstate}"
    harness.expect_equal("loaded ids", connection.execute("SELECT id FROM feeder").fetchall(), [(1,), (2,)])


harness.run_case(check_header)

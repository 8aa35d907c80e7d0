"""COPY TO reads one snapshot of all sites.

Trigger: another session replaces the table (DROP TABLE and CREATE TABLE in one script) during COPY TO.
Expected: all 30,000 rows of the snapshot, or an error.
Got: "COPY n" succeeds with a part of the rows, a state that the table never had.
"""

import harness
import psycopg

ROW_COUNT = 30_000
REPLACE_TABLE = """
DROP TABLE IF EXISTS item;
CREATE TABLE item (site int, id int, note text, PRIMARY KEY (site, id)) WITH (site_column = site)"""


def export_table(owner, reader, is_replaced):
    with owner.cursor().copy("COPY item FROM STDIN") as copy:
        for index in range(ROW_COUNT):
            copy.write_row((index % 3, index, "x" * 1000))
    row_count = 0
    try:
        with reader.cursor().copy("COPY item TO STDOUT") as copy:
            for row_count, _ in enumerate(copy, 1):
                if row_count == 10 and is_replaced:
                    owner.execute(REPLACE_TABLE)
    except psycopg.Error as error:
        if not is_replaced:
            raise
        print(f"COPY failed after {row_count} rows: {error}")
        return
    harness.expect_equal("rows of the successful COPY", row_count, ROW_COUNT)


def check_export(case):
    dsn = case.start_cluster().start_gateway()
    owner, reader = (psycopg.connect(dsn, autocommit=True, options="-c deadline=30s") for _ in range(2))
    for _ in range(8):
        owner.execute(REPLACE_TABLE)
        export_table(owner, reader, not case.is_control)


harness.run_case(check_export)

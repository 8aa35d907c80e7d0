"""A COPY within the documented limits of one transaction fails, and leaves some of its rows committed.

Trigger:  `wide`: 1,000 rows, 62,000 values and 786 kB, whose last line has a duplicate key.
          `narrow`: three rows with a column list, of which the last exceeds 64 KiB. Neither table has a rule.
Expected: the failed COPY loads nothing.
Got:      the gateway splits it, and commits the first part.
Control:  the wide table has 30 text columns; the last of the three rows has a duplicate key instead.
"""

import psycopg
from harness import Case, expect_equal, run_case


def check_copy(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    connection = psycopg.connect(cluster.start_gateway(), autocommit=True)
    wide_column_count = 30 if case.is_control else 60
    wide_rows = [(0, index % 1000, *["x" * 12] * wide_column_count) for index in range(1, 1001)]
    narrow_rows = [(0, 1, "a"), (0, 2, "b"), (0, 0, "c") if case.is_control else (0, 3, "c" * 70_000)]
    for table, column_count, columns, rows in (
        ("wide", wide_column_count, "", wide_rows),
        ("narrow", 2, "(site, id, c0)", narrow_rows),
    ):
        definitions = "".join(f"c{index} text, " for index in range(column_count))
        connection.execute(
            f"CREATE TABLE {table} (site int, id int, {definitions}PRIMARY KEY (site, id)) WITH (site_column = site)"
        )
        connection.execute(f"INSERT INTO {table} (site, id) VALUES (0, 0)")
        try:
            with connection.cursor().copy(f"COPY {table} {columns} FROM STDIN") as copy:
                for row in rows:
                    copy.write_row(row)
        except psycopg.Error:
            loaded_count = connection.execute(f"SELECT count(*) FROM {table} WHERE id > 0").fetchall()[0][0]
            expect_equal(f"rows of the failed COPY into {table}", loaded_count, 0)
        else:
            raise AssertionError("COPY should have failed")


run_case(check_copy)

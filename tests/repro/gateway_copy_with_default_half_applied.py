"""A small COPY with a column list fails, and leaves some of its rows committed.

Trigger:  three rows, of which the last exceeds 64 KiB only together with the default of an omitted text column.
Expected: the failed COPY loads nothing, because the row sizes are checked first and the table has no rule.
Got:      the gateway splits it, and commits the first two rows.
Control:  the last row exceeds 64 KiB without the default.
"""

import psycopg
from harness import Case, expect_equal, run_case


def check_copy(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    connection = psycopg.connect(cluster.start_gateway(), autocommit=True)
    connection.execute(
        f"CREATE TABLE plan (site int, id int, body text, note text DEFAULT '{'n' * 1000}', PRIMARY KEY (site, id)) "
        "WITH (site_column = site)"
    )
    try:
        with connection.cursor().copy("COPY plan (site, id, body) FROM STDIN") as copy:
            for row in [(0, 1, "a"), (0, 2, "b"), (0, 3, "c" * (70_000 if case.is_control else 65_000))]:
                copy.write_row(row)
    except psycopg.Error:
        expect_equal("rows of the failed COPY", connection.execute("SELECT count(*) FROM plan").fetchall()[0][0], 0)
    else:
        raise AssertionError("COPY should have failed")


run_case(check_copy)

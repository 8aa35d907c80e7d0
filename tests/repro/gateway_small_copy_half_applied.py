"""A COPY within the documented limits of one transaction fails, and leaves some of its rows committed.

Trigger:  three rows with a column list, of which the last exceeds 64 KiB. The table has no rule.
Expected: the failed COPY loads nothing.
Got:      the gateway splits it, and commits the first part.
Control:  the last of the three rows has a duplicate key instead.
"""

import psycopg
from harness import Case, expect_equal, run_case


def check_copy(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    connection = psycopg.connect(cluster.start_gateway(), autocommit=True)
    rows = [(0, 1, "a"), (0, 2, "b"), (0, 0, "c") if case.is_control else (0, 3, "c" * 70_000)]
    connection.execute(
        "CREATE TABLE plan (site int, id int, c0 text, c1 text, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    connection.execute("INSERT INTO plan (site, id) VALUES (0, 0)")
    try:
        with connection.cursor().copy("COPY plan (site, id, c0) FROM STDIN") as copy:
            for row in rows:
                copy.write_row(row)
    except psycopg.Error:
        loaded_count = connection.execute("SELECT count(*) FROM plan WHERE id > 0").fetchall()[0][0]
        expect_equal("rows of the failed COPY", loaded_count, 0)
    else:
        raise AssertionError("COPY should have failed")


run_case(check_copy)

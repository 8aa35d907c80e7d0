"""A COPY of two short rows fails and commits the first, if the second row's site has reached its memory limit.

Expected: the failed COPY loads nothing, because it is within the limits of a transaction and its table has no rules.
Got: the gateway splits it, and commits the first row.
Control: the same two rows as one INSERT.
"""

import psycopg
from harness import Case, expect_equal, run_case


def check_copy_atomicity(case: Case) -> str:
    cluster = case.start_cluster(site_count=2, settings="[engine]\nrow_memory_limit_bytes = 1048576\n")
    connection = psycopg.connect(cluster.start_gateway(), autocommit=True)
    connection.execute(
        "CREATE TABLE history (site int, id int, note text, PRIMARY KEY (site, id)) WITH (site_column = site);"
        "CREATE TABLE setting (site int, id int, note text, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    row_id = 0
    for note_length in (20_000, 1000, 0):
        try:
            while True:
                row_id += 1
                connection.execute("INSERT INTO history VALUES (1, %s, repeat('x', %s))", [row_id, note_length])
        except psycopg.errors.ProgramLimitExceeded:
            pass
    note = "n" * 200
    try:
        if case.is_control:
            connection.execute("INSERT INTO setting VALUES (0, 1, %s), (1, 1, %s)", [note, note])
        else:
            with connection.cursor().copy("COPY setting FROM STDIN") as copy:
                copy.write_row((0, 1, note))
                copy.write_row((1, 1, note))
        raise RuntimeError("site 1 is not at its memory limit")
    except psycopg.errors.ProgramLimitExceeded as error:
        print(error)
    expect_equal("rows after the failed statement", connection.execute("SELECT site FROM setting").fetchall(), [])
    return "the failed statement wrote nothing"


run_case(check_copy_atomicity)

"""ADD COLUMN is online. `*` includes the column, and a block that has run a query keeps the old columns.

Trigger: another session adds a column (1, 2) while a block is open, or (3) just before a statement.
Expected: the block continues with the old columns, and the later statement has the new one.
Got: (1) `SELECT *` with a parameter fails with 0A000; (2) COPY FROM fails with 42000, naming the added column;
(3) a newly parsed `SELECT *` omits the column.
The control adds the column 300 ms before the block or statement starts.
"""

import time

import harness
import psycopg

REPLACE_TABLE = "DROP TABLE IF EXISTS job; CREATE TABLE job (site int PRIMARY KEY) WITH (site_column = site)"
QUERY = "SELECT * FROM job WHERE site = %s"


def select_in_block(user, add_column):
    with user.transaction():
        user.execute("SELECT 1")
        add_column(0.3)
        user.execute(QUERY, [1])


def copy_in_block(user, add_column):
    with user.transaction():
        user.execute(QUERY, [1])
        add_column(0.3)
        with user.cursor().copy("COPY job FROM STDIN") as copy:
            copy.write_row([1])


def select_after_ddl(user, add_column):
    user.execute("SELECT %s", [1])
    add_column(0)
    harness.expect_equal("columns", [column.name for column in user.execute(QUERY, [1]).description], ["site", "note"])


def check_sessions(case):
    dsn = case.start_cluster().start_gateway()
    owner = psycopg.connect(dsn, autocommit=True)

    def add_column(delay):
        owner.execute("ALTER TABLE job ADD COLUMN IF NOT EXISTS note text")
        time.sleep(delay)

    problems = {}
    for run in [select_in_block, copy_in_block] + [select_after_ddl] * 3:
        owner.execute(REPLACE_TABLE)
        if case.is_control:
            add_column(0.3)
        try:
            with psycopg.connect(dsn, dbname="site1", autocommit=True) as user:
                run(user, add_column)
        except (psycopg.NotSupportedError, psycopg.ProgrammingError, harness.PromiseBroken) as error:
            problems[run.__name__] = str(error).splitlines()[0]
    harness.expect_equal("problems", problems, {})


harness.run_case(check_sessions)

"""With psycopg 3, a transaction that ends without an exception has committed.

Trigger: the application catches an error of a nested `with connection.transaction()` block, which is a savepoint.
Expected: the outer block commits its row, as in PostgreSQL, or raises an exception.
Got: the outer block ends normally, and its row is gone. psycopg only logs the refusal of ROLLBACK TO, and the
gateway answers the following COMMIT without an error. JDBC with autosave=always loses its transaction in the same
way. The control's nested block succeeds.
"""

import harness
import psycopg


def check_commit(case):
    connection = psycopg.connect(case.start_cluster().start_gateway(), autocommit=True)
    connection.execute("CREATE TABLE job (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)")
    try:
        with connection.transaction():
            connection.execute("INSERT INTO job VALUES (0, 1)")
            try:
                with connection.transaction():
                    connection.execute("INSERT INTO job VALUES (0, %s)", [2 if case.is_control else 1])
            except psycopg.errors.UniqueViolation:
                pass
    except psycopg.Error as error:
        return f"the transaction failed with {error.sqlstate}"
    harness.expect_equal(
        "rows of the transaction that ended without an exception",
        connection.execute("SELECT id FROM job WHERE id = 1").fetchall(),
        [(1,)],
    )


harness.run_case(check_commit)

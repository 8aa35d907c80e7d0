"""Privileges apply to all text that a role sends.

Trigger: REVOKE ALL returns without a warning while the role has a block open that has run only `SELECT 1`.
Expected: the block's later statements on the table fail with 42501, as in PostgreSQL.
Got: a second after the REVOKE, the block reads a row that was written after it, overwrites it and commits.
The control opens the block after the REVOKE.
"""

import time

import harness
import psycopg

BODY = "written after REVOKE"


def check_revoke(case):
    dsn = case.start_cluster().start_gateway()
    admin = psycopg.connect(dsn, autocommit=True)
    admin.execute(
        "CREATE TABLE note (site int PRIMARY KEY, body text) WITH (site_column = site);"
        "CREATE ROLE clerk PASSWORD 'clerk'"
    )
    admin.execute("INSERT INTO note VALUES (0, '')")
    clerk = psycopg.connect(dsn, user="clerk", password="clerk")
    # A leader change replays the block with the new privileges, so one attempt may pass.
    for _ in range(6):
        admin.execute("GRANT ALL ON note TO clerk")
        if not case.is_control:
            clerk.execute("SELECT 1")
        admin.execute("REVOKE ALL ON note FROM clerk")
        admin.execute("UPDATE note SET body = %s", [BODY])
        time.sleep(1)
        rows = []
        try:
            rows = clerk.execute("SELECT body FROM note").fetchall()
            clerk.execute("UPDATE note SET body = 'overwritten'")
            clerk.commit()
        except psycopg.Error:
            clerk.rollback()
        harness.expect_equal(
            "rows read by the role, and the stored row",
            (rows, admin.execute("SELECT body FROM note").fetchone()[0]),
            ([], BODY),
        )


harness.run_case(check_revoke)

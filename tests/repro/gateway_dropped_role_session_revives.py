"""A gateway session has only the privileges of the role whose password it proved.

Trigger: a role with an open connection is dropped. Later a role of the same name is created with another password.
Expected: the old connection stays without privileges, as in PostgreSQL, or is closed.
Got: it reads and writes with the new role's privileges, although it never knew that role's password.
The control gives the new role another name.
"""

import time

import harness
import psycopg


def is_permitted(connection, statement):
    try:
        connection.execute(statement)
    except psycopg.Error:
        return False
    return True


def check_session(case):
    dsn = case.start_cluster().start_gateway()
    admin = psycopg.connect(dsn, autocommit=True)
    admin.execute(
        "CREATE TABLE breaker (site int PRIMARY KEY, is_open boolean) WITH (site_column = site);"
        "CREATE ROLE operator PASSWORD 'leaked'"
    )
    admin.execute("INSERT INTO breaker VALUES (0, false)")
    old_session = psycopg.connect(dsn, user="operator", password="leaked", autocommit=True)
    admin.execute("DROP ROLE operator")
    time.sleep(2)
    name = "operator2" if case.is_control else "operator"
    admin.execute(f"CREATE ROLE {name} PASSWORD 'fresh'; GRANT ALL ON breaker TO {name}")
    time.sleep(1)
    statements = ["SELECT * FROM breaker", "UPDATE breaker SET is_open = true"]
    harness.expect_equal(
        "statements that the dropped role's session ran",
        [text for text in statements if is_permitted(old_session, text)],
        [],
    )


harness.run_case(check_session)

"""Admin.password stops working once ALTER ROLE admin PASSWORD has run.

Trigger: the administrator sets a password, and later disables password logins with PASSWORD NULL.
Expected: no password logs in as admin, as for every other role and in PostgreSQL; or PASSWORD NULL is refused.
Got: the retired initial password logs in as admin again.
"""

import harness
import psycopg


def can_log_in(dsn):
    try:
        psycopg.connect(dsn).close()
    except psycopg.OperationalError as error:
        if "authentication failed" not in str(error):
            raise
        return False
    return True


def check_password(case):
    dsn = case.start_cluster().start_gateway()
    admin = psycopg.connect(dsn, autocommit=True)
    admin.execute("ALTER ROLE admin PASSWORD 'replacement'")
    harness.expect_equal("the initial password works after the change", can_log_in(dsn), False)
    if not case.is_control:
        try:
            admin.execute("ALTER ROLE admin PASSWORD NULL")
        except psycopg.ProgrammingError:
            return "PASSWORD NULL was refused"
    harness.expect_equal("the initial password works", can_log_in(dsn), False)


harness.run_case(check_password)

"""A password that was changed stops working.

Trigger: site 2 is cut from the other sites, but the gateway reaches all. The administrator changes the password of
admin. Somebody then logs in with the old password and the database name site2, and creates a superuser.
Expected: the login or the DDL fails, as at 825fe29.
Got: site 0, which has the new password, applies the DDL. The new superuser logs in everywhere.
Control: no link is cut.
"""

import contextlib
import time

import psycopg
from harness import Case, expect_equal, run_case


def check_old_password(case: Case) -> None:
    cluster = case.start_cluster(site_count=3, replica_count=1)
    old_login = cluster.start_gateway()
    with psycopg.connect(old_login, autocommit=True) as connection:
        connection.execute("CREATE TABLE breaker (site int PRIMARY KEY) WITH (site_column = site)")
        time.sleep(1)
        if not case.is_control:
            cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
        connection.add_notice_handler(lambda notice: print("warning:", notice.message_primary))
        connection.execute("ALTER ROLE admin PASSWORD 'new password'")
    time.sleep(2)
    with contextlib.suppress(psycopg.Error), psycopg.connect(old_login, dbname="site2", autocommit=True) as connection:
        connection.execute("CREATE ROLE former_employee SUPERUSER PASSWORD 'x'")
    cluster.repair_links()
    try:
        psycopg.connect(old_login, dbname="site0", user="former_employee", password="x").close()
        has_logged_in = True
    except psycopg.OperationalError:
        has_logged_in = False
    expect_equal("a superuser that was created with the old password logs in at site 0", has_logged_in, False)


run_case(check_old_password)

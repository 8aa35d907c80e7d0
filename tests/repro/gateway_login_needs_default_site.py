"""Without site 0 only DDL stops, and the database name `site1` selects that home site.

Trigger: all replicas of site 0, the gateway's default site, are killed. A user then connects to database `site1`.
Expected: the login succeeds and reads site 1's row, as a connection that was already open does.
Got: every login fails, to any site, until site 0 returns.
The control kills site 2 instead.
"""

import time

import harness
import psycopg

QUERY = "SELECT load_kw FROM feeder WHERE site = 1"


def check_login(case):
    cluster = case.start_cluster(site_count=4)
    dsn = cluster.start_gateway() + " dbname=site1"
    old_connection = psycopg.connect(dsn, autocommit=True)
    old_connection.execute("CREATE TABLE feeder (site int PRIMARY KEY, load_kw int) WITH (site_column = site)")
    cluster.kill_nodes(*cluster.get_site_nodes(2 if case.is_control else 0))
    time.sleep(2)
    old_connection.execute("INSERT INTO feeder VALUES (1, 42)")
    for _ in range(2):
        started_at = time.monotonic()
        try:
            rows = psycopg.connect(dsn, autocommit=True, connect_timeout=20).execute(QUERY).fetchall()
            break
        except psycopg.OperationalError as error:
            rows = f"after {time.monotonic() - started_at:.1f} s: {error}"
    harness.expect_equal("result on a new connection to site1", rows, [(42,)])


harness.run_case(check_login)

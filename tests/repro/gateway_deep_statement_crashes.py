"""Malformed input costs only its own request or connection.

Trigger: a role without any privilege sends a chain of UNIONs in which the column labels `case` and `end` hide the
length from the nesting check (see sql_nesting_limit_bypass_crashes_node.py).
Expected: an error.
Got: the gateway dies of SIGSEGV, with every other user's connection.
The control has other labels.
"""

import harness
import psycopg


def check_gateway(case):
    cluster = case.start_cluster()
    dsn = cluster.start_gateway()
    psycopg.connect(dsn, autocommit=True).execute("CREATE ROLE guest PASSWORD 'guest'")
    labels = ("a", "b") if case.is_control else ("case", "end")
    part = f"SELECT 1, 1 {labels[0]}" + " UNION SELECT" * 400 + f" 1 {labels[1]}"
    try:
        psycopg.connect(dsn, user="guest", password="guest", autocommit=True).execute(" UNION ".join([part] * 180))
    except psycopg.Error as error:
        print(error.sqlstate, str(error).splitlines()[0])
    harness.wait_until(cluster.gateway.poll, 3)
    harness.expect_equal("exit code of the gateway", cluster.gateway.poll(), None)


harness.run_case(check_gateway)

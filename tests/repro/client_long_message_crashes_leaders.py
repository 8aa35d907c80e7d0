"""A statement that exceeds a limit fails with an error.

Trigger: no fault. A role that may only SELECT from one reading table looks up, in a transaction block, a sensor
whose name has 3 MB: SELECT mw FROM flow WHERE site = 0 AND tag = repeat('x', 3145700).
Expected: stale_reading or limit_exceeded.
Got: the leader logs the abort with the whole key in its message, and dies at an assertion on the entry's size. The
client resends the statement to the next leader, which dies too.
Control: a name of 1,000 bytes.
"""

import contextlib
import time

from harness import PromiseBroken, run_case


def check_nodes_survive(case):
    cluster = case.start_cluster(site_count=1, replica_count=3)
    cluster.connect_client().apply_definitions("""
        CREATE TABLE flow (site int, tag text, mw float8, at timestamptz, PRIMARY KEY (site, tag))
            WITH (site_column = site, time_column = at, valid_for = '1 s');
        CREATE ROLE viewer; GRANT SELECT ON flow TO viewer;""")
    cluster.run_command("credentials", "issue", "--role", "viewer").check_returncode()
    viewer = cluster.connect_client(role="viewer")
    with contextlib.suppress(case.firmdb.Error), viewer.begin_transaction(timeout=3) as transaction:
        transaction.execute_sql(
            "SELECT mw FROM flow WHERE site = 0 AND tag = repeat('x', $1)", [1000 if case.is_control else 3_145_700]
        )
    time.sleep(0.5)
    if exited := cluster.get_exited_nodes():
        raise PromiseBroken(f"nodes exited: {exited}: {cluster.read_log(min(exited)).splitlines()[-1]}")


run_case(check_nodes_survive)

"""An interactive reader that is idle for over a second before COMMIT aborts with a conflict that never happened.

Promised: a lock holder aborts with `conflict` if what it read changed or a higher rank took its lock.
Trigger: no fault. BEGIN; SELECT; SELECT; 2 s pass, while another client reads another table; COMMIT.
Expected: it commits, as in the control, which waits 0.2 s. Nobody writes anything.
Got: "conflict with another transaction at site 0".
"""

import time

from harness import PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE breaker (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE other (site integer PRIMARY KEY) WITH (site_column = site);
"""


def commit_after_pause(case):
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(DEFINITIONS)
    client.execute_sql("INSERT INTO breaker VALUES (0, 1), (0, 2)")
    try:
        with client.begin_transaction(timeout=30, criticality=15) as transaction:
            transaction.execute_sql("SELECT * FROM breaker WHERE site = 0 AND id = 1")
            transaction.execute_sql("SELECT * FROM breaker WHERE site = 0 AND id = 2")
            for _ in range(2 if case.is_control else 20):
                client.execute_sql("SELECT * FROM other")
                time.sleep(0.1)
    except case.firmdb.ConflictError as error:
        raise PromiseBroken(f"nobody wrote, but: {error}") from None


run_case(commit_after_pause)

"""A transaction that has ended holds no lock once the cluster is healthy.

Trigger: a block of criticality 12 at site 0, with a timeout of 30 s, reads a row of site 1, and is rolled back during a
cut of 0.5 s.
Expected: after the repair, a write of that row at criticality 11 commits.
Got: the lock stays until the block's deadline, and the write misses its own.
Control: no link is cut.
"""

import time

from harness import Case, PromiseBroken, run_case


def check_lock(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions("CREATE TABLE feeder (site int PRIMARY KEY, load_kw bigint) WITH (site_column = site)")
    client.execute_sql("INSERT INTO feeder VALUES (1, 1000)")
    block = client.begin_transaction(timeout=30, criticality=12)
    block.execute_sql("SELECT * FROM feeder WHERE site = 1")
    if not case.is_control:
        cluster.cut_links([(0, 0)], [(1, 0), (2, 0)])
    block.rollback()
    time.sleep(0.5)
    cluster.repair_links()
    time.sleep(3)
    try:
        client.execute_sql("UPDATE feeder SET load_kw = 0 WHERE site = 1", timeout=2, criticality=11)
    except case.firmdb.DeadlineMissedError as error:
        locks = client.execute_sql("SELECT site, mode, criticality FROM firmdb_locks").rows
        raise PromiseBroken(f"5 s after the repair: {error}; locks {locks}") from error


run_case(check_lock)

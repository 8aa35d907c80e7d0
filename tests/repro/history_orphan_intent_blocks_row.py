"""An aborted attempt of criticality 0 does not keep critical work from its row.

A minor call at site 0, with a timeout of 20 s, writes at sites 0 and 1 and waits for an operator's lock at site 1.
Trigger, by argument:
  lost_abort  Site 0 is cut off for 0.6 s, during which a critical read there restarts the minor call. After the
              repair the operator releases the lock, and the minor call commits.
  deaf_home   The datagrams to site 0 are lost, and the operator releases the lock 0.5 s later.
Expected: critical calls that read and write the row at site 1 commit.
Got: they all miss their deadlines until the minor call's deadline, with lost_abort on a healthy cluster. A stall of
site 0 for 25 ms starts a recovery and so hides the bug.
Control: no link is cut.
"""

import threading
import time
from collections import Counter

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE feeder (site int PRIMARY KEY, load_kw bigint) WITH (site_column = site);
CREATE PROCEDURE add_load() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET load_kw = load_kw + 1 WHERE site = 0;
    UPDATE feeder SET load_kw = load_kw + 1 WHERE site = 1;
END $$;
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ DECLARE present_kw bigint; BEGIN
    SELECT load_kw INTO present_kw FROM feeder WHERE site = 1 FOR UPDATE;
    UPDATE feeder SET load_kw = present_kw / 2 WHERE site = 1;
END $$;
"""
CALL_COUNT = 5


def check_critical_calls(case: Case) -> str:
    variant = (case.arguments or ["lost_abort"])[0]
    cluster = case.start_cluster(replica_count=1)
    home_client, client = cluster.connect_client(0), cluster.connect_client(1)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (0, 1000), (1, 1000)")
    home_client.call_procedure("add_load")
    results: Counter[str] = Counter()

    def call_procedure(caller, procedure: str, **options: object) -> None:
        try:
            caller.call_procedure(procedure, **options)
            results[f"{procedure} committed"] += 1
        except case.firmdb.Error as error:
            results[f"{procedure} {error.reason}"] += 1

    block = client.begin_transaction(timeout=10, criticality=5)
    block.execute_sql("SELECT * FROM feeder WHERE site = 1 FOR UPDATE")
    threading.Thread(target=lambda: call_procedure(home_client, "add_load", timeout=20), daemon=True).start()
    time.sleep(0.2)
    if not case.is_control:
        cluster.cut_links([(1, 0), (2, 0)], [(0, 0)], is_one_way=variant == "deaf_home")
    if variant == "lost_abort":
        home_client.execute_sql("SELECT * FROM feeder WHERE site = 0", criticality=15)
    time.sleep(0.5)
    if variant == "lost_abort":
        cluster.repair_links()
        time.sleep(0.5)
    block.rollback()
    time.sleep(0.2)
    for _ in range(CALL_COUNT):
        call_procedure(client, "shed_load", timeout=0.3, criticality=15)
    locks = client.execute_sql("SELECT mode, criticality, transaction_id FROM firmdb_locks WHERE site = 1").rows
    summary = f"{dict(results)}; locks at site 1: {locks}"
    if results["shed_load committed"] < CALL_COUNT / 2:
        raise PromiseBroken(summary)
    return summary


run_case(check_critical_calls)

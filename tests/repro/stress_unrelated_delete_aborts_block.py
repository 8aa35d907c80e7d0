"""Deletes of criticality 0 in one table abort nearly every slow block that inserts into another.

Trigger: a client of criticality 0 inserts and deletes a row of a queue table 20 times a second. A transaction block
of criticality 15 inserts a row into another table, waits 3 s and commits. Nothing else uses that table.
Expected: the block commits, because nothing that it read has changed.
Got: nearly every such block aborts with conflict, so a retry hardly helps.
Control: the queue's rows are inserted but not deleted.
"""

import threading
import time

from harness import PromiseBroken, run_case

BLOCK_COUNT = 4
SCHEMA = """
CREATE TABLE queue (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE feeder (site integer, id integer, load_kw bigint, PRIMARY KEY (site, id)) WITH (site_column = site);
"""


def check_promise(case):
    cluster = case.start_cluster(site_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)

    def cycle_queue():
        for index in range(1000):
            try:
                client.execute_sql("INSERT INTO queue VALUES (0, $1)", [index], criticality=0)
                if not case.is_control:
                    client.execute_sql("DELETE FROM queue WHERE site = 0 AND id = $1", [index], criticality=0)
            except case.firmdb.Error:
                pass
            time.sleep(0.05)

    threading.Thread(target=cycle_queue, daemon=True).start()
    results = []
    for index in range(BLOCK_COUNT):
        try:
            with client.begin_transaction(timeout=30, criticality=15) as block:
                block.execute_sql("INSERT INTO feeder VALUES (0, $1, 100)", [index])
                time.sleep(3)
            results.append("committed")
        except case.firmdb.Error as error:
            results.append(error.reason)
    if results.count("conflict") > 1:
        raise PromiseBroken(f"blocks that conflict with nothing: {results}")
    return results


run_case(check_promise)

"""Over 1,024 commits that a lost site never acknowledged stop the other sites' garbage collection.

Promised: work that does not need a lost site continues; bounded checkpoints and memory.
Trigger: 1,500 transactions have the vote of site 3 when it stops, and commit afterwards.
Expected: once idle, a healthy site drops the blocks of later transactions, as in the control with 300 transactions.
Got: it keeps all of them until site 3 returns, because the watermark of their home has stopped.
"""

import contextlib
import http.client
import re
import threading
import time

from harness import PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE cell (site integer, id integer, v bigint, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE add_one(row_site integer, row_id integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE cell SET v = v + 1 WHERE site = row_site AND id = row_id; END $$;
CREATE PROCEDURE add_both(row_id integer) LANGUAGE plpgsql AS $$
BEGIN CALL add_one(2, row_id); CALL add_one(3, row_id); END $$;
"""
DASHBOARD_PORT = 8099
LATER_WRITE_COUNT = 3000


def read_voted_block_count():
    connection = http.client.HTTPConnection("127.0.0.1", DASHBOARD_PORT, timeout=10)
    connection.request("GET", "/metrics")
    return int(
        float(re.search(r'firmdb_voted_blocks\{site="1".*\} (\S+)', connection.getresponse().read().decode())[1])
    )


def count_kept_blocks(case):
    cluster = case.start_cluster(site_count=4, replica_count=1)
    cluster.spawn_command("dashboard", "dashboard", "--port", str(DASHBOARD_PORT))
    client = cluster.connect_client()
    client.apply_definitions(DEFINITIONS)
    committed_ids = []

    def write_rows(row_id):
        with contextlib.suppress(case.firmdb.Error):
            client.call_procedure("add_both", [row_id], timeout=30, criticality=15)
            committed_ids.append(row_id)

    # The lock delays the commits, in place of a wide-area delay and a high rate.
    holder = client.begin_transaction(timeout=25, criticality=15)
    holder.execute_sql("SELECT * FROM cell WHERE site = 2")
    threads = [threading.Thread(target=write_rows, args=(index,)) for index in range(300 if case.is_control else 1500)]
    for thread in threads:
        thread.start()
        time.sleep(0.003)
    time.sleep(0.5)
    cluster.kill_nodes((3, 0))
    holder.rollback()
    for thread in threads:
        thread.join()
    if len(committed_ids) < len(threads) * 0.9:
        raise TimeoutError(f"only {len(committed_ids)} transactions committed")
    for _ in range(LATER_WRITE_COUNT):
        client.call_procedure("add_one", [1, 0], timeout=15, criticality=15)
    time.sleep(5)
    block_count = read_voted_block_count()
    summary = (
        f"after {len(committed_ids)} commits and {LATER_WRITE_COUNT} later ones, site 1 keeps {block_count} blocks"
    )
    if block_count > LATER_WRITE_COUNT / 2:
        raise PromiseBroken(summary)
    return summary


run_case(count_kept_blocks)

"""docs/promises.md, P3: commits are serializable, so one call increments a counter once.

Trigger:  as in operator_recovery_aborts_committed_transaction.py, but the calls have a timeout of 60 s, and the two
          witnesses are recovered from the backup before it ends.
Expected: each counter at site 1 equals its number of committed calls, unless the report lists a transaction.
Got:      one is higher. The recovery aborts an attempt whose write is in the backup, and site 0 runs another attempt.
Control:  sites 1 and 2 restart from their own directories.
"""

import threading
import time

from checkers.operator_support import destroy_site, recover_sites, write_backup
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE counter (site int, id int, call_count bigint, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE count_call(p_id int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE counter SET call_count = call_count + 1 WHERE site = 1 AND id = p_id;
END $$;
"""
HOME_NODE = (0, 0)
WITNESS_SITES = [1, 2]
THREAD_COUNT = 32
MAX_CUT_COUNT = 25


def check_counters(case: Case) -> None:
    cluster = case.create_cluster(site_count=5, replica_count=1)
    first_site = f"[[sites]]\nneighbors = {WITNESS_SITES}\n"
    cluster.file.write_text(cluster.file.read_text().replace("[[sites]]\n", first_site, 1))
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    client, observer = cluster.connect_client(0), cluster.connect_client(3)
    client.apply_definitions(SCHEMA)
    for index in range(THREAD_COUNT):
        client.execute_sql("INSERT INTO counter VALUES (1, $1, 0)", [index])
    commit_counts, unknown_errors = [0] * THREAD_COUNT, []

    def run_calls(index: int, stop_event: threading.Event) -> None:
        while not stop_event.wait(0.0001 * index):
            try:
                client.call_procedure("count_call", [index], timeout=60)
                commit_counts[index] += 1
            except case.firmdb.OutcomeUnknownError as error:
                unknown_errors.append(error)
            except case.firmdb.Error:
                time.sleep(0.01)

    def list_excess_counts() -> list[int]:
        rows = observer.execute_sql("SELECT id, call_count FROM counter WHERE site = 1").rows
        return [call_count - commit_counts[index] for index, call_count in rows if call_count != commit_counts[index]]

    for _ in range(MAX_CUT_COUNT):
        stop_event = threading.Event()
        threads = [threading.Thread(target=run_calls, args=(index, stop_event)) for index in range(THREAD_COUNT)]
        for thread in threads:
            thread.start()
        time.sleep(0.5)
        cluster.cut_links([HOME_NODE], cluster.nodes[1:])
        stop_event.set()
        time.sleep(1)
        if list_excess_counts():
            break
        cluster.repair_links()
        for thread in threads:
            thread.join()
    else:
        raise RuntimeError(f"none of {MAX_CUT_COUNT} cuts met an accepted proposal")

    backup_file = write_backup(cluster, "--skip-site", "0")
    report = ""
    if case.is_control:
        cluster.kill_nodes((1, 0), (2, 0))
        cluster.repair_links()
        cluster.start_nodes((1, 0), (2, 0))
    else:
        for site in WITNESS_SITES:
            destroy_site(cluster, site)
        cluster.repair_links()
        time.sleep(1)
        report = recover_sites(cluster, WITNESS_SITES, "backup", backup_file)
    for thread in threads:
        thread.join()
    assert cluster.wait_until_healthy() and not unknown_errors
    time.sleep(1)
    if not any(line.startswith("in_doubt ") for line in report.splitlines()):
        expect_equal(f"increments beyond the committed calls after {report!r}", list_excess_counts(), [])


run_case(check_counters)

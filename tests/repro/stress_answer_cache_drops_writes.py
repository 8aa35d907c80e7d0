"""Checks of criticality 0 make a site drop every write unanswered, also at criticality 15.

Trigger: clients call a condition check 520,000 times at criticality 0, with a 60 s timeout. It finds nothing
to do, and each call commits at once. They then stop, so the site is idle. There is no fault.
Expected: a write of criticality 15 with a 300 ms timeout commits.
Got: the leader ignores it and the client reports outcome_unknown, until the checks' deadlines have passed.
Control: the same calls with a 2 s timeout.
"""

import multiprocessing
import threading
import time
from collections import Counter

from harness import PromiseBroken, run_case, set_parent_death_signal

CALL_COUNT = 520_000
PROCESS_COUNT = 3
THREAD_COUNT = 16
MAX_LOAD_SECONDS = 48
SCHEMA = """
CREATE TABLE feeder (site integer, id integer, load_kw bigint, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET load_kw = load_kw - 1 WHERE site = 0 AND id = 1;
END $$;
CREATE PROCEDURE check_line(mw integer) LANGUAGE plpgsql AS $$ BEGIN
    IF mw > 1000 THEN PERFORM trigger_transaction(shed_load()); END IF;
END $$;
"""


def run_checks(case, cluster, process_index, counts, start_event):
    set_parent_death_signal()
    start_event.wait()
    client = cluster.connect_client()

    def call_repeatedly(index):
        for _ in range(CALL_COUNT):
            try:
                client.call_procedure("check_line", [500], timeout=2 if case.is_control else 60, criticality=0)
            except case.firmdb.Error:
                continue
            counts[index] += 1

    for index in range(THREAD_COUNT):
        threading.Thread(target=call_repeatedly, args=(process_index * THREAD_COUNT + index,), daemon=True).start()
    time.sleep(MAX_LOAD_SECONDS + 5)


def check_promise(case):
    cluster = case.start_cluster(site_count=1)
    counts, start_event = multiprocessing.RawArray("q", PROCESS_COUNT * THREAD_COUNT), multiprocessing.Event()
    workers = [
        multiprocessing.Process(target=run_checks, args=(case, cluster, index, counts, start_event))
        for index in range(PROCESS_COUNT)
    ]
    for worker in workers:
        worker.start()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (0, 1, 1000)")
    start_event.set()
    start_time, previous_count = time.monotonic(), -1
    while previous_count < sum(counts) < CALL_COUNT and time.monotonic() < start_time + MAX_LOAD_SECONDS:
        previous_count = sum(counts)
        time.sleep(1)
    for worker in workers:
        worker.kill()
    summary = f"after {sum(counts)} checks in {time.monotonic() - start_time:.0f} s"
    time.sleep(2)
    results = Counter()
    for _ in range(10):
        try:
            client.call_procedure("shed_load", [], timeout=0.3, criticality=15)
            results["committed"] += 1
        except case.firmdb.Error as error:
            results[type(error).__name__] += 1
    summary += (
        f", critical writes on the idle site: {dict(results)}; status exits {cluster.run_command('status').returncode}"
    )
    if results["committed"] < 5:
        raise PromiseBroken(summary)
    if sum(counts) < CALL_COUNT:
        raise TimeoutError(f"the machine is too slow: {summary}")
    return summary


run_case(check_promise)

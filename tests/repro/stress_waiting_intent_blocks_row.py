"""One waiting transaction of criticality 0 holds up a row for criticality 15.

Trigger: an operator's block (criticality 1) has locked a row at site 1. A call of criticality 0 updates that row
and a feeder at site 0, so it waits, with an undecided intent on the feeder. Calls of criticality 15 with
300 ms timeouts then update only the feeder, one after the other. There is no fault and no overload.
Expected: they commit, and the change stream delivers each to the actuator by about its deadline.
Got: nothing preempts the intent. No change arrives until the operator's block ends, many seconds later, and from
the 2,528th call on every critical call is refused with overload. The call of criticality 0 commits.
Control: no call of criticality 0.
"""

import threading
import time
from collections import Counter

from harness import PromiseBroken, run_case

CALL_COUNT = 3000
HOLD_SECONDS = 5
SCHEMA = """
CREATE TABLE feeder (site integer, id integer, load_kw bigint NOT NULL, PRIMARY KEY (site, id)) WITH (site_column
    = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET load_kw = load_kw - 1 WHERE site = 0 AND id = 1;
END $$;
CREATE PROCEDURE move_load() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET load_kw = load_kw + 10 WHERE site = 0 AND id = 1;
    UPDATE feeder SET load_kw = load_kw - 10 WHERE site = 1 AND id = 1;
END $$;
"""


def check_promise(case):
    cluster = case.start_cluster()
    client, remote_client = cluster.connect_client(0), cluster.connect_client(1)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (0, 1, 1000000), (1, 1, 1000000)")
    time.sleep(0.5)
    changes = client.follow_changes(raise_on_silence=False)
    arrival_times, commit_times, results, minor_results = {}, {}, Counter(), Counter()

    def read_changes():
        for change in changes:
            arrival_times[change.transaction_id] = time.monotonic()

    def call_and_count(caller, procedure, counter, **options):
        try:
            transaction_id = caller.call_procedure(procedure, [], **options).transaction_id
            counter["committed"] += 1
            return transaction_id
        except case.firmdb.Error as error:
            counter[error.reason] += 1

    threading.Thread(target=read_changes, daemon=True).start()
    block = remote_client.begin_transaction(timeout=50, criticality=1)
    block.execute_sql("SELECT load_kw FROM feeder WHERE site = 1 AND id = 1 FOR UPDATE")
    minor_call = threading.Thread(
        target=lambda: (
            case.is_control or call_and_count(remote_client, "move_load", minor_results, timeout=55, criticality=0)
        )
    )
    minor_call.start()
    time.sleep(0.3)
    start_time = time.monotonic()
    for _ in range(CALL_COUNT):
        if transaction_id := call_and_count(client, "shed_load", results, timeout=0.3, criticality=15):
            commit_times[transaction_id] = time.monotonic()
    time.sleep(max(0, start_time + HOLD_SECONDS - time.monotonic()))
    block.rollback()
    minor_call.join()
    time.sleep(1)
    delays = [arrival_times.get(key, float("inf")) - value for key, value in commit_times.items()]
    late_count = sum(delay > 1 for delay in delays)
    summary = (
        f"criticality 15: {dict(results)}; {late_count} changes came over 1 s after their commit, "
        f"the worst after {max(delays):.2f} s; criticality 0: {dict(minor_results)}"
    )
    if late_count > 0 or results["overload"] > 100:
        raise PromiseBroken(summary)
    return summary


run_case(check_promise)

"""A committed criticality-15 write reaches the change stream only after criticality-0 work ends, seconds later.

Promised: a commit is visible by deadline + 20 ms; less critical lock holders do not block critical work.
Trigger: no fault. An operator's open transaction has read the breaker at site 1. A criticality-0 update of the
breakers at sites 0 and 1 waits for that lock, with an undecided intent at site 0. A trip of breaker 0 with
criticality 15 and a 300 ms deadline then commits.
Expected: the actuator, which follows site 0's changes, gets the trip at once, as in the control without the update.
Got: it gets the trip when the operator's transaction ends, here after 5 s (at most 60 s), long after its deadline.
"""

import threading
import time

from harness import PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE breaker (site integer PRIMARY KEY, is_open boolean, label text) WITH (site_column = site);
CREATE PROCEDURE trip_breaker() LANGUAGE plpgsql AS $$ BEGIN UPDATE breaker SET is_open = true WHERE site = 0; END $$;
CREATE PROCEDURE rename_line() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET label = 'L7' WHERE site = 0; UPDATE breaker SET label = 'L7' WHERE site = 1; END $$;
"""
OPERATOR_SECONDS = 5


def measure_trip_delay(case):
    client = case.start_cluster(site_count=3, replica_count=1).connect_client()
    client.apply_definitions(DEFINITIONS)
    client.execute_sql("INSERT INTO breaker VALUES (0, false, ''), (1, false, '')")
    changes = client.follow_changes(0, raise_on_silence=False)
    operator = client.begin_transaction(timeout=30)
    operator.execute_sql("SELECT * FROM breaker WHERE site = 1")
    threading.Timer(OPERATOR_SECONDS, operator.rollback).start()
    if not case.is_control:
        threading.Thread(target=lambda: client.call_procedure("rename_line", timeout=30)).start()
    time.sleep(0.3)
    start_time = time.monotonic()
    trip_id = client.call_procedure("trip_breaker", timeout=0.3, criticality=15).transaction_id
    commit_seconds = time.monotonic() - start_time
    while changes.read_record(35).transaction_id != trip_id:
        pass
    change_seconds = time.monotonic() - start_time
    summary = f"the trip committed after {commit_seconds:.3f} s, and its change arrived after {change_seconds:.3f} s"
    if change_seconds > 2:
        raise PromiseBroken(summary)
    return summary


run_case(measure_trip_delay)

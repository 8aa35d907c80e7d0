"""A call that locks a row but writes nothing deadlocks with a writer during its validation.

The higher-ranked transaction does not yield to the lower. No fault or load.
Trigger: `open_if_needed` reads a setting at site 0, and then locks the breaker that it names at
site 1, which is already open. It validates the setting without releasing that lock, and waits for
the intent of `set_rows`, whose vote at site 1 waits for the lock. Neither preempts the other.
Its snapshot read ends before it locks, so this is not the wait of history_lock_intent_deadlock.py.
Expected: two clients, each with one call at a time, commit everything.
Got: `open_if_needed` hangs for its whole 2 s timeout, and `set_rows` with it.
Control: the breaker is closed, so the same procedure writes.
"""

import threading
import time
from collections import Counter

from harness import Case, PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE setting (site integer PRIMARY KEY, breaker_id integer) WITH (site_column = site);
CREATE TABLE breaker (site integer, id integer, is_closed boolean, note text,
                      PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE set_rows() LANGUAGE plpgsql AS $$
BEGIN
    UPDATE setting SET breaker_id = 1 WHERE site = 0;
    UPDATE breaker SET note = 'selected' WHERE site = 1 AND id = 1;
END $$;
CREATE PROCEDURE open_if_needed() LANGUAGE plpgsql AS $$
DECLARE target_id integer;
BEGIN
    SELECT breaker_id INTO target_id FROM setting WHERE site = 0;
    UPDATE breaker SET note = 'open' WHERE site = 1 AND id = target_id AND is_closed;
END $$;
"""


def run_two_clients(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)
    clients = [cluster.connect_client(site) for site in (0, 1)]
    clients[0].apply_definitions(DEFINITIONS)
    clients[0].execute_sql("INSERT INTO setting VALUES (0, 1)")
    clients[0].execute_sql("INSERT INTO breaker VALUES (1, 1, $1, '')", [case.is_control])
    counts: Counter[tuple[str, str, int]] = Counter()
    end_time = time.monotonic() + 15

    def repeat_call(site: int, procedure: str, timeout_seconds: int) -> None:
        while (start_time := time.monotonic()) < end_time:
            try:
                clients[site].call_procedure(procedure, timeout=timeout_seconds, criticality=15)
                result = "committed"
            except case.firmdb.Error as error:
                result = error.reason
            counts[procedure, result, round(time.monotonic() - start_time)] += 1

    other = threading.Thread(target=repeat_call, args=(0, "set_rows", 3))
    other.start()
    repeat_call(1, "open_if_needed", 2)
    other.join()
    if counts["open_if_needed", "deadline_missed", 2] > 0:
        raise PromiseBroken(f"(procedure, result, seconds): {dict(counts)}")
    return str(dict(counts))


run_case(run_two_clients)

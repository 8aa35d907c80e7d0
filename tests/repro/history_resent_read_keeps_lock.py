"""A transaction that has ended holds no lock (brief, Failures; history_lost_unlock_keeps_lock.py). A less critical
transaction waits for a lock only while its holder runs.

Trigger: no fault and no contention. A trip at criticality 15 with a timeout of 30 s reads 60 Hz sensors that are valid
for 2 s, and then a breaker at another site for update. The reply takes about the 100 ms after which home repeats the
request: here by distance and jitter, and on short links after a wait for a lock.
Expected: once the trip has committed, other transactions can write the breaker.
Got: in some trips the repeated request is served after the Unlock, and locks the row again until the trip's deadline.
The site records an ended reader under the Unlock's deadline, which the readings' expiry has shortened, and looks it up
under the request's. Later trips of the same criticality rank lower, and miss their deadlines or wait up to 30 s.
Control: the readings are valid for 50 s, so the deadline stays the same.
"""

import contextlib
import threading
import time

import support
from checkers.history_support import start_emulated_cluster
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE breaker (site int PRIMARY KEY, open_count int NOT NULL) WITH (site_column = site);
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '%s');
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$ DECLARE total_mw float8; earlier_count int; BEGIN
    SELECT sum(mw) INTO total_mw FROM flow WHERE site = 0;
    SELECT open_count INTO earlier_count FROM breaker WHERE site = 1 FOR UPDATE;
    IF total_mw > 900 THEN UPDATE breaker SET open_count = earlier_count + 1 WHERE site = 1; END IF;
END $$;
"""
SENSOR_COUNT = 4
SAMPLE_RATE_HZ = 60
MAX_TRIP_COUNT = 100


def check_locks(case: Case) -> str:
    cluster = start_emulated_cluster(case, [[0, 95, 4], [95, 0, 95], [4, 95, 0]], jitter_mean_ms=2)
    client, feed, operator = cluster.connect_client(0), cluster.connect_client(0), cluster.connect_client(1)
    client.apply_definitions(SCHEMA % ("50s" if case.is_control else "2s"))
    client.execute_sql("INSERT INTO breaker VALUES (1, 0)")

    def publish_samples() -> None:
        while True:
            for line in range(SENSOR_COUNT):
                with contextlib.suppress(case.firmdb.PublishError):
                    feed.queue_readings("flow", [(0, line, 500.0, support.get_time())])
                time.sleep(1 / (SENSOR_COUNT * SAMPLE_RATE_HZ))

    threading.Thread(target=publish_samples, daemon=True).start()
    time.sleep(1)
    end_time = time.monotonic() + 80
    for trip_count in range(1, MAX_TRIP_COUNT + 1):
        transaction_id = client.call_procedure("open_breaker", timeout=30, criticality=15).transaction_id
        try:
            operator.execute_sql("UPDATE breaker SET open_count = 0 WHERE site = 1", timeout=5, criticality=14)
        except case.firmdb.DeadlineMissedError as error:
            locks = operator.execute_sql("SELECT transaction_id, mode FROM firmdb_locks WHERE site = 1").rows
            assert transaction_id in [row[0] for row in locks], (locks, error)
            raise PromiseBroken(
                f"trip {trip_count} still has a lock 5 s after its commit, and a write at criticality 14 missed its "
                f"deadline: {locks}"
            ) from None
        if time.monotonic() > end_time:
            break
    return f"none of {trip_count} trips left a lock"


if __name__ == "__main__":
    run_case(check_locks)

"""docs/transactions.md, Speculative guards: "Home does not read a row for a linear condition of an IF". Fast sensors:
such a writer "runs once more". No upgrade step of CHANGELOG.md names a longer deadline.

Trigger: no fault and no contention. A trip sums local 120 Hz sensors, and opens a breaker of site 1 if the reserve of
site 2 is low, which it always is. Round trips take 100 ms.
Expected: all trips commit within their timeout, as they do at 58365e87.
Got: all miss it. A program that has needed timestamp locks no longer speculates, so its first run waits a round trip
for the reserve, which the run under locks then reads again.
Control: the reserve is at the home site.
"""

import threading
import time

import support
from checkers.history_support import start_emulated_cluster
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE reserve (site int PRIMARY KEY, mw int NOT NULL) WITH (site_column = site);
CREATE TABLE breaker (site int PRIMARY KEY, open_count int NOT NULL) WITH (site_column = site);
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ DECLARE total_mw float8; reserve_mw int; BEGIN
    SELECT sum(mw) INTO total_mw FROM flow WHERE site = 0;
    IF total_mw < 900 THEN RETURN; END IF;
    SELECT mw INTO reserve_mw FROM reserve WHERE site = %d;
    IF reserve_mw < 50 THEN UPDATE breaker SET open_count = open_count + 1 WHERE site = 1; END IF;
END $$;
"""
SENSOR_COUNT = 4
TRIP_COUNT = 5
TIMEOUT_SECONDS = 0.56


def check_trips(case: Case) -> str:
    cluster = start_emulated_cluster(case, [[0, 100, 100], [100, 0, 100], [100, 100, 0]])
    client, feed = cluster.connect_client(0), cluster.connect_client(0)
    client.apply_definitions(SCHEMA % (0 if case.is_control else 2))
    client.execute_sql("INSERT INTO reserve VALUES (0, 10), (2, 10)")
    client.execute_sql("INSERT INTO breaker VALUES (1, 0)")

    def publish_samples() -> None:
        while True:
            feed.queue_readings("flow", [(0, line, 500.0, support.get_time()) for line in range(SENSOR_COUNT)])
            time.sleep(1 / 120)

    threading.Thread(target=publish_samples, daemon=True).start()
    time.sleep(1)
    client.call_procedure("trip")
    errors = []
    for _ in range(TRIP_COUNT):
        time.sleep(0.3)
        try:
            client.call_procedure("trip", timeout=TIMEOUT_SECONDS, criticality=15)
        except case.firmdb.Error as error:
            errors.append(str(error))
    if len(errors) == TRIP_COUNT:
        raise PromiseBroken(f"all {TRIP_COUNT} trips with a timeout of {TIMEOUT_SECONDS} s failed: {errors[0]}")
    return f"{TRIP_COUNT - len(errors)} of {TRIP_COUNT} trips committed"


if __name__ == "__main__":
    run_case(check_trips)

"""docs/transactions.md, Locks: a request takes a lower-ranked lock "at once". Speculative guards: meeting a lock "costs
a round trip", and "the top class with a short deadline preempts at once". The brief forbids priority inversion.

Trigger: no fault. A trip of criticality 15 opens a closed breaker of site 1 if the reserve of site 2 is low, which it
is, as home predicts. Round trips take 100 ms, the trip takes 410 ms, and its timeout is 780 ms. An idle block of
criticality 0 has read the breaker.
Expected: all trips commit, as they do at 58365e87.
Got: all miss their deadline. The trip yields to the block, reads its rows at a snapshot, and starts again, which takes
three more round trips. Its deadline does not count as short, because that test allows for less.
Control: the block has read another breaker.
"""

import contextlib
import time

from checkers.history_support import start_emulated_cluster
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE reserve (site int PRIMARY KEY, mw int NOT NULL) WITH (site_column = site);
CREATE TABLE breaker (site int, id int, is_open boolean NOT NULL, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE trip(p_id int) LANGUAGE plpgsql AS $$ DECLARE reserve_mw int; BEGIN
    SELECT mw INTO reserve_mw FROM reserve WHERE site = 2;
    IF reserve_mw < 50 THEN
        UPDATE breaker SET is_open = true WHERE site = 1 AND id = p_id AND NOT is_open;
    END IF;
END $$;
"""
TRIP_COUNT = 5
TIMEOUT_SECONDS = 0.78


def check_trips(case: Case) -> str:
    cluster = start_emulated_cluster(case, [[0, 100, 100], [100, 0, 100], [100, 100, 0]])
    client, operator = cluster.connect_client(0), cluster.connect_client(1)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO reserve VALUES (2, 10)")
    client.execute_sql(
        "INSERT INTO breaker SELECT 1, id, false FROM unnest($1::int[]) AS id", [list(range(TRIP_COUNT + 1))]
    )
    client.call_procedure("trip", [TRIP_COUNT])
    errors = []
    for breaker in range(TRIP_COUNT):
        time.sleep(0.3)
        with contextlib.suppress(case.firmdb.ConflictError), operator.begin_transaction(criticality=0) as block:
            read_id = TRIP_COUNT if case.is_control else breaker
            block.execute_sql("SELECT is_open FROM breaker WHERE site = 1 AND id = $1", [read_id])
            try:
                client.call_procedure("trip", [breaker], timeout=TIMEOUT_SECONDS, criticality=15)
            except (case.firmdb.RefusedError, case.firmdb.DeadlineMissedError) as error:
                errors.append(str(error))
    if len(errors) == TRIP_COUNT:
        raise PromiseBroken(f"all {TRIP_COUNT} trips of criticality 15 failed: {errors[0]}")
    return f"{TRIP_COUNT - len(errors)} of {TRIP_COUNT} trips committed"


if __name__ == "__main__":
    run_case(check_trips)

"""docs/transactions.md, Speculative guards: a wrong prediction restarts the transaction, which costs one or two round
trips. A transaction is refused only if its votes cannot arrive by its control point.

Trigger: no fault. A trip opens a local breaker if the local reserve is at least 50 MW, and otherwise one at site 2,
which is 400 ms away. The reserve is 1,000 MW, so the trip uses only rows of its home. It is called ten times at
criticality 15, with a timeout of 300 ms. Any timeout between the needs of the two branches has the same result.
Expected: the trips commit, as they do at 974354f.
Got: all are refused with "the measured delays need a deadline of at least ...", for a site that they do not write. No
guard is sent, so the prediction is never corrected.
Control: the reserve is read FOR UPDATE, so nothing is predicted.
"""

import time

from checkers.history_support import start_emulated_cluster
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE reserve (site int PRIMARY KEY, mw int NOT NULL) WITH (site_column = site);
CREATE TABLE breaker (site int PRIMARY KEY, open_count int NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ DECLARE reserve_mw int; BEGIN
    SELECT mw INTO reserve_mw FROM reserve WHERE site = 0 %s;
    IF reserve_mw >= 50 THEN
        UPDATE breaker SET open_count = open_count + 1 WHERE site = 0;
    ELSE
        UPDATE breaker SET open_count = open_count + 1 WHERE site = 2;
    END IF;
END $$;
"""
CALL_COUNT = 10


def check_local_trips(case: Case) -> str:
    cluster = start_emulated_cluster(case, [[0, 4, 400], [4, 0, 400], [400, 400, 0]])
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA % ("FOR UPDATE" if case.is_control else ""))
    client.execute_sql("INSERT INTO breaker VALUES (0, 0), (2, 0)", timeout=20)
    client.execute_sql("INSERT INTO reserve VALUES (0, 1000)")
    time.sleep(2)
    errors = []
    for _ in range(CALL_COUNT):
        try:
            client.call_procedure("shed_load", timeout=0.3, criticality=15)
        except case.firmdb.Error as error:
            errors.append(error)
        time.sleep(0.2)
    refusals = [error for error in errors if isinstance(error, case.firmdb.RefusedError)]
    if len(refusals) > CALL_COUNT // 2:
        raise PromiseBroken(f"{len(refusals)} of {CALL_COUNT} trips of local rows were refused: {refusals[-1]}")
    assert len(errors) <= 2, errors
    return f"{CALL_COUNT - len(errors)} of {CALL_COUNT} trips committed"


if __name__ == "__main__":
    run_case(check_local_trips)

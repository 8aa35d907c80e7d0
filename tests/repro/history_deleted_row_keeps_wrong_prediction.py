"""docs/transactions.md, Speculative guards: "A branch that the rows do not select does not decide the result."

Trigger: a trip opens a breaker of site 1 if a row of `transfer` has at least 50 MW, and otherwise a local one. It has
run once with such a row. An operator then deletes the row, and site 1 stops. The trip is called five times.
With the argument `lock`, no site stops, but a critical block holds site 1's breaker.
With `absent`, the row has never existed, and the local write follows END IF.
Expected: all five commit, because they read and write only site 0.
Got: all are refused with "site 1 is unreachable", for the whole outage. The confirming run records that the row is
missing, but leaves the prediction of its column, so the next attempt takes the same wrong branch as a confirmed one.
Control: the row exists with 0 MW.
"""

import contextlib
import time

import support
from harness import Case, PromiseBroken, expect_equal, run_case

SCHEMA = """
CREATE TABLE transfer (site int PRIMARY KEY, mw int NOT NULL) WITH (site_column = site);
CREATE TABLE breaker (site int PRIMARY KEY, open_count int NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ DECLARE transfer_mw int; BEGIN
    SELECT mw INTO transfer_mw FROM transfer WHERE site = 0;
    IF transfer_mw >= 50 THEN
        UPDATE breaker SET open_count = open_count + 1 WHERE site = 1 AND open_count % 1 = 0;
    ELSE
        UPDATE breaker SET open_count = open_count + 1 WHERE site = 0;
    END IF;
END $$;
"""
CALL_COUNT = 5


def check_local_trips(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1, settings=support.LONG_TIMEOUTS)
    client = cluster.connect_client(0)
    is_absent = "absent" in case.arguments
    client.apply_definitions(SCHEMA.replace("END IF;", "").replace("ELSE", "END IF;") if is_absent else SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, 0), (1, 0)")
    if not is_absent:
        client.execute_sql("INSERT INTO transfer VALUES (0, 100)")
        client.call_procedure("shed_load")
        client.execute_sql("DELETE FROM transfer")
    if case.is_control:
        client.execute_sql("INSERT INTO transfer VALUES (0, 0)")
    errors = []
    with contextlib.ExitStack() as stack:
        if "lock" in case.arguments:
            block = stack.enter_context(client.begin_transaction(timeout=30, criticality=15))
            block.execute_sql("SELECT open_count FROM breaker WHERE site = 1 FOR UPDATE")
        else:
            cluster.kill_nodes((1, 0))
            time.sleep(2)
        for _ in range(CALL_COUNT):
            try:
                client.call_procedure("shed_load", timeout=1, criticality=14)
            except case.firmdb.Error as error:
                errors.append(str(error))
    if errors:
        raise PromiseBroken(f"{len(errors)} of {CALL_COUNT} trips that use only site 0 failed: {errors[0]}")
    expect_equal("trips", client.execute_sql("SELECT open_count FROM breaker WHERE site = 0").rows, [(CALL_COUNT,)])
    return f"all {CALL_COUNT} trips committed"


if __name__ == "__main__":
    run_case(check_local_trips)

"""CHANGELOG.md: a cluster upgrades without a stop, and no upgrade step names a longer deadline. docs/transactions.md,
Wide transactions, promises only fewer conflicts for an `UPDATE` of a single key.

Trigger: no fault. A trip opens a closed breaker of a site 100 ms away and, if it did, logs another column of that row.
Its timeout fits one read, the votes, the validation and the witness. With the argument `update`, it updates the row
again instead.
Expected: all trips commit, as they do at 58365e87.
Got: all miss their deadline. The first UPDATE now reads only its own columns, so the second statement reads and locks
the same row again, in another round trip.
Control: the procedure starts with a read of the whole row FOR UPDATE.
"""

import time

from checkers.history_support import start_emulated_cluster
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE breaker (site int, id int, is_open boolean NOT NULL, load_kw int NOT NULL, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE TABLE shed_log (site int, id int, load_kw int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE trip(p_id int) LANGUAGE plpgsql AS $$ DECLARE v_kw int; BEGIN
    {first_read}
    UPDATE breaker SET is_open = true WHERE site = 1 AND id = p_id AND NOT is_open;
    IF FOUND THEN {second_use} END IF;
END $$;
"""
READ = "SELECT load_kw INTO v_kw FROM breaker WHERE site = 1 AND id = p_id"
LOG = f"{READ}; INSERT INTO shed_log VALUES (0, p_id, v_kw) ON CONFLICT DO NOTHING;"
UPDATE = "UPDATE breaker SET load_kw = load_kw / 2 WHERE site = 1 AND id = p_id;"
TRIP_COUNT = 5
TIMEOUT_SECONDS = 0.68


def check_trips(case: Case) -> str:
    cluster = start_emulated_cluster(case, [[0, 100, 100], [100, 0, 100], [100, 100, 0]])
    client = cluster.connect_client(0)
    client.apply_definitions(
        SCHEMA.format(
            first_read=f"{READ} FOR UPDATE;" if case.is_control else "",
            second_use=UPDATE if "update" in case.arguments else LOG,
        )
    )
    client.execute_sql(
        "INSERT INTO breaker SELECT 1, id, false, 100 FROM unnest($1::int[]) AS id", [list(range(TRIP_COUNT + 1))]
    )
    client.call_procedure("trip", [TRIP_COUNT])
    errors = []
    for breaker in range(TRIP_COUNT):
        time.sleep(0.3)
        try:
            client.call_procedure("trip", [breaker], timeout=TIMEOUT_SECONDS, criticality=15)
        except (case.firmdb.RefusedError, case.firmdb.DeadlineMissedError) as error:
            errors.append(str(error))
    if len(errors) == TRIP_COUNT:
        raise PromiseBroken(f"all {TRIP_COUNT} trips missed a deadline of {TIMEOUT_SECONDS} s: {errors[0]}")
    return f"{TRIP_COUNT - len(errors)} of {TRIP_COUNT} trips committed"


if __name__ == "__main__":
    run_case(check_trips)

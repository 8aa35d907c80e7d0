"""A long run moves to the background. No upgrade step of CHANGELOG.md names a longer deadline.

Trigger: no fault. Each of 3,000 zones has a rule with its own procedure. A trip updates one zone, and then opens 300
breakers in a loop, each by its key. Its timeout is 150 ms.
Expected: all trips commit, as in the previous release, where each takes about 10 ms.
Got: all fail. Each UPDATE of the loop searches the procedures of all 3,000 rules for another use of its table.
Control: the trip updates the zone after the loop.
"""

import time

from harness import Case, PromiseBroken, run_case

ZONE_COUNT = 3000
BREAKER_COUNT = 300
TRIP_COUNT = 4
TABLES = """
CREATE TABLE zone (site int, id int, stage int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE command (site int, id int, stage int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE breaker (site int, id int, is_open boolean, PRIMARY KEY (site, id)) WITH (site_column = site);
"""
RULE = """
CREATE PROCEDURE send_{0}() LANGUAGE plpgsql AS $$
BEGIN UPDATE command SET stage = 1 WHERE site = 0 AND id = {0}; END $$;
CREATE RULE zone_{0} AS ON UPDATE TO zone WHERE NEW.site = 0 AND NEW.id = {0} DO ALSO
    SELECT trigger_transaction(send_{0}());
"""
UPDATE_ZONE = "UPDATE zone SET stage = stage + 1 WHERE site = 0 AND id = 0;"
OPEN_BREAKERS = f"""FOR number IN 1..{BREAKER_COUNT} LOOP
    UPDATE breaker SET is_open = true WHERE site = 0 AND id = number AND NOT is_open;
END LOOP;"""


def check_trips(case: Case) -> str:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    body = OPEN_BREAKERS + UPDATE_ZONE if case.is_control else UPDATE_ZONE + OPEN_BREAKERS
    client.apply_definitions(
        TABLES
        + "".join(RULE.format(zone) for zone in range(ZONE_COUNT))
        + f"CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ BEGIN {body} END $$;"
    )
    client.execute_sql("INSERT INTO zone VALUES (0, 0, 0)")
    client.execute_sql(
        "INSERT INTO breaker SELECT 0, id, false FROM unnest($1::int[]) AS id", [list(range(BREAKER_COUNT + 1))]
    )
    errors = []
    for _ in range(TRIP_COUNT):
        time.sleep(1)
        client.execute_sql("UPDATE breaker SET is_open = false WHERE site = 0", timeout=5)
        try:
            client.call_procedure("trip", timeout=0.15, criticality=15)
        except case.firmdb.Error as error:
            errors.append(str(error))
    if len(errors) == TRIP_COUNT:
        raise PromiseBroken(f"all {TRIP_COUNT} trips failed: {errors}")
    return f"{TRIP_COUNT - len(errors)} of {TRIP_COUNT} trips committed"


run_case(check_trips)

"""docs/rules.md, Order of a sensor's firings: a firing starts after those of earlier samples, or aborts them. It starts
beside an earlier one only if "each later sample has met its condition".

Trigger: a normal sample fires a reclosure, whose synchronism check waits for a fresh voltage. The next sample is a NaN,
so the sensor's ON DELETE rule opens the breaker, at the same criticality. Then the voltage arrives.
The argument CRITICALITY selects another value for the trip.
Expected: the reclosure is superseded, and the breaker ends open.
Got: the trip starts beside the reclosure, which commits after it. The breaker stays closed without a working sensor.
Control: the later sample is an overload, whose rule runs the same trip.
"""

import math
import time
from datetime import UTC, datetime

from checkers.rules_support import Feed, query_rows
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE voltage (site integer PRIMARY KEY, kv float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE PROCEDURE close_breaker() LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT kv FROM voltage WHERE site = 0) > 100 THEN UPDATE breaker SET is_closed = true WHERE site = 0; END IF;
END $$;
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET is_closed = false WHERE site = 0;
END $$;
CREATE RULE reclose AS ON UPDATE TO flow WHERE NEW.mw < 900 DO ALSO SELECT trigger_transaction(close_breaker());
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO
    SELECT trigger_transaction(open_breaker(), deadline => '300ms', criticality => {criticality});
CREATE RULE sensor_lost AS ON DELETE TO flow DO ALSO
    SELECT trigger_transaction(open_breaker(), deadline => '300ms', criticality => {criticality});
"""
OUTCOMES_QUERY = "SELECT procedure_name, status, reason FROM firmdb_transactions WHERE procedure_name LIKE '%breaker' "


def check_order(case: Case) -> str:
    client = case.start_cluster(replica_count=1).connect_client()
    client.apply_definitions(SCHEMA.format(criticality=(case.arguments or [8])[0]))
    client.execute_sql("INSERT INTO breaker VALUES (0, false)")
    client.publish_readings("voltage", [(0, math.nan, datetime.now(UTC))])
    client.publish_readings("flow", [(0, 500.0, datetime.now(UTC))])
    time.sleep(0.1)
    feed = Feed(case, client, "flow", [(0, 1200.0 if case.is_control else math.nan)])
    time.sleep(0.6)
    client.publish_readings("voltage", [(0, 400.0, datetime.now(UTC))])
    time.sleep(5)
    outcomes = query_rows(case, client, OUTCOMES_QUERY + "ORDER BY decided_at")
    feed.stop()
    assert ("open_breaker", "committed") in [outcome[:2] for outcome in outcomes], f"no trip in {outcomes}"
    if query_rows(case, client, "SELECT is_closed FROM breaker") != [(False,)]:
        raise PromiseBroken(f"the breaker is closed 5 s after its sensor has failed, after {outcomes}")
    return str(outcomes)


run_case(check_order)

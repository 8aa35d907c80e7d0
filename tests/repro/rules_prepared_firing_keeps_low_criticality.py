"""A critical trip is lost behind its sensor's minor firing, which waits for a minor lock.

The earlier firings of a sensor are scheduled at the criticality of a waiting one.
Trigger: no fault. A block of criticality 1 has read a table at site 1. A warning rule of
criticality 0 updates that table without reading it, so its vote waits. The sensor's next sample
fires a check of criticality 15, whose trip has 600 ms and touches no locked row.
Expected: the warning inherits criticality 15 and takes the lock, and the trip commits at once.
Got: the warning keeps criticality 0. The check waits a third of its time, and the trip is refused.
Control: the warning reads its row FOR UPDATE first, so it has not prepared, and does inherit.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE warning (site integer PRIMARY KEY, total bigint) WITH (site_column = site);
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE PROCEDURE count_warning() LANGUAGE plpgsql AS $$
BEGIN %s UPDATE warning SET total = total + 1 WHERE site = 1; END $$;
CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_closed = false WHERE site = 0; END $$;
CREATE PROCEDURE check_line() LANGUAGE plpgsql AS $$
BEGIN PERFORM trigger_transaction(trip(), deadline => '600ms'); END $$;
CREATE RULE warn AS ON UPDATE TO flow WHERE NEW.mw > 800
DO ALSO SELECT trigger_transaction(count_warning(), criticality => 0);
CREATE RULE protect AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(check_line(), criticality => 15);
"""
LOCKING_READ = "PERFORM total FROM warning WHERE site = 1 FOR UPDATE;"


def check_trip(case: Case) -> str:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(DEFINITIONS % (LOCKING_READ * case.is_control))
    client.execute_sql("INSERT INTO warning VALUES (1, 0)")
    client.execute_sql("INSERT INTO breaker VALUES (0, true)")
    block = cluster.connect_client(site=1).begin_transaction(timeout=20, criticality=1)
    block.execute_sql("SELECT total FROM warning WHERE site = 1")
    with client.follow_outcomes(raise_on_silence=False) as stream:
        for mw in (900.0, 1100.0):
            time.sleep(0.2)
            client.publish_readings("flow", [(0, mw, datetime.now(UTC))])
        outcomes = {}
        while "trip" not in outcomes:
            outcome = stream.read_record(10)
            delay_ms = round((outcome.decided_at - outcome.event_time).total_seconds() * 1000)
            outcomes[outcome.procedure] = f"{outcome.status}/{outcome.reason} after {delay_ms} ms"
    if "superseded" in outcomes["count_warning"] and "committed" not in outcomes["trip"]:
        raise PromiseBroken(str(outcomes))
    return str(outcomes)


run_case(check_trip)

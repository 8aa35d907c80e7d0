"""A sensor's waiting criticality-0 firings make an idle site refuse its criticality-15 trip.

Promised: the lowest criticality is refused first.
Trigger: no fault. A rule of criticality 0 stores each change of one sensor, which reports at
100 Hz and has valid_for = '20s'. A block of criticality 1 has read the target table for 4 s.
Then the sensor reports an overload.
Expected: the trip commits; if firings must be refused, then the minor ones.
Got: the trip is refused with `overload`, because its sensor has 256 open firings.
Control: the block reads nothing.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '20s');
CREATE TABLE display (site integer PRIMARY KEY, mw float8) WITH (site_column = site);
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE PROCEDURE store_value(new_mw float8) LANGUAGE plpgsql AS $$
BEGIN UPDATE display SET mw = new_mw WHERE site = 1; END $$;
CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_closed = false WHERE site = 0; END $$;
CREATE RULE protect AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(trip(), criticality => 15, deadline => '1s');
CREATE RULE store AS ON UPDATE TO flow WHERE NEW.mw <> OLD.mw
DO ALSO SELECT trigger_transaction(store_value(NEW.mw), criticality => 0, repeat => '1us');
"""


def check_trip(case: Case) -> str:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(DEFINITIONS)
    client.execute_sql("INSERT INTO display VALUES (1, 0)")
    client.execute_sql("INSERT INTO breaker VALUES (0, true)")
    block = cluster.connect_client(site=1).begin_transaction(timeout=30, criticality=1)
    if not case.is_control:
        block.execute_sql("SELECT mw FROM display WHERE site = 1")
    start_time = time.monotonic()
    for index in range(450):
        time.sleep(max(start_time + index / 100 - time.monotonic(), 0))
        client.publish_readings("flow", [(0, index + 1000.0 * (index >= 400), datetime.now(UTC))])
    time.sleep(1)
    outcomes = client.execute_sql(
        "SELECT status, reason, message, count(*) FROM firmdb_transactions "
        "WHERE site = 0 AND rule_name = 'protect' GROUP BY status, reason, message"
    ).rows
    if any(reason == "overload" for _, reason, _, _ in outcomes):
        raise PromiseBroken(f"the trips of 50 overloaded samples: {outcomes}")
    return str(outcomes)


run_case(check_trip)

"""A durable table's rule fires only for a write that commits.

Trigger: an action counts a trip and triggers a transfer trip at site 2, which is cut off for a moment. The action
is repeated to retry that child, and its own writes are dropped. A rule locks the breaker out at two trips.
Expected: trip_count is 1, so there is no lockout.
Got: the dropped UPDATE fires the rule with NEW.trip_count = 2, and the lockout commits.
Control: no link is cut.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE breaker (site integer PRIMARY KEY, trip_count bigint NOT NULL) WITH (site_column = site);
CREATE TABLE lockout (site integer PRIMARY KEY, trip_count bigint) WITH (site_column = site);
CREATE PROCEDURE trip_breaker(p_site integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET trip_count = trip_count + 1 WHERE site = p_site; END $$;
CREATE PROCEDURE trip_both_ends() LANGUAGE plpgsql AS $$
BEGIN PERFORM trigger_transaction(trip_breaker(2)); CALL trip_breaker(0); END $$;
CREATE PROCEDURE lock_breaker(p_site integer, p_count bigint) LANGUAGE plpgsql AS $$
BEGIN INSERT INTO lockout VALUES (p_site, p_count); END $$;
CREATE RULE second_trip AS ON UPDATE TO breaker WHERE NEW.trip_count >= 2
DO ALSO SELECT trigger_transaction(lock_breaker(NEW.site, NEW.trip_count));
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(trip_both_ends(), deadline => '500ms');
"""


def check_lockout(case: Case) -> None:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, 0), (2, 0)")
    if not case.is_control:
        cluster.cut_links(cluster.get_site_nodes(2), cluster.get_site_nodes(0) + cluster.get_site_nodes(1))
        time.sleep(1)
    for index in range(8):
        client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
        time.sleep(0.3)
        if index == 2:
            cluster.repair_links()
    breakers = client.execute_sql("SELECT * FROM breaker").rows
    expect_equal(f"lockouts with (site, trip_count) = {breakers}", client.execute_sql("SELECT * FROM lockout").rows, [])


run_case(check_lockout)

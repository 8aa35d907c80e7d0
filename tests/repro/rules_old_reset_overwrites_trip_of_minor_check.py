"""docs/rules.md, Order of a sensor's firings: a repeat that would write "counts as a first firing", and "a firing that
may not abort an earlier one is refused". One that starts anyway raises a fence.

Trigger: as in rules_old_reset_overwrites_checked_trip, but the check has criticality 4. Its child trips at 15. The
reclosure, of criticality 8, waits at site 2, which pauses for 1 s as the overload starts.
Expected: the breaker ends open.
Got: the check starts without a fence that covers the reclosure, which commits after the trip.
Control: the check has criticality 8.
"""

import math
import signal
import time
from datetime import UTC, datetime

from checkers.rules_support import Feed, query_rows
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE voltage (site integer PRIMARY KEY, kv float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE PROCEDURE close_breaker() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT kv FROM voltage WHERE site = 2) > 100 THEN UPDATE breaker SET is_closed = true WHERE site = 1; END IF;
END $$;
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_closed = false WHERE site = 1; END $$;
CREATE PROCEDURE check_flow(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN IF p_mw > 1000 THEN PERFORM trigger_transaction(open_breaker(), criticality => 15); END IF; END $$;
CREATE RULE reclose AS ON UPDATE TO flow WHERE NEW.mw < 900
DO ALSO SELECT trigger_transaction(close_breaker(), site => 2);
CREATE RULE overload AS ON UPDATE TO flow
DO ALSO SELECT trigger_transaction(check_flow(NEW.mw), deadline => '300ms', criticality => %d);
"""
OUTCOMES_QUERY = """
SELECT procedure_name, status, reason FROM firmdb_transactions
WHERE procedure_name IN ('open_breaker', 'close_breaker') ORDER BY decided_at
"""


def check_order(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA % (8 if case.is_control else 4))
    client.execute_sql("INSERT INTO breaker VALUES (1, true)")
    client.publish_readings("voltage", [(2, math.nan, datetime.now(UTC))])
    for mw in (950.0, 500.0):
        client.publish_readings("flow", [(0, mw, datetime.now(UTC))])
        time.sleep(0.3)
    cluster.signal_nodes(signal.SIGSTOP, (2, 0))
    Feed(case, client, "flow", [(0, 1200.0)])
    time.sleep(1)
    cluster.signal_nodes(signal.SIGCONT, (2, 0))
    time.sleep(0.7)
    client.publish_readings("voltage", [(2, 400.0, datetime.now(UTC))])
    time.sleep(4)
    outcomes = query_rows(case, client, OUTCOMES_QUERY)
    if query_rows(case, client, "SELECT is_closed FROM breaker") != [(False,)]:
        raise PromiseBroken(f"the breaker is closed 5 s into the overload, after {outcomes}")
    assert any(outcome[0] == "close_breaker" for outcome in outcomes), "the reclosure should have fired"


run_case(check_order)

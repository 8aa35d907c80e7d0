"""docs/rules.md: the first firing of an episode aborts its sensor's earlier ones after 33% of its time, unless those
are more critical.

Trigger: no fault, and default criticalities. A sensor reports every 10 ms, with a `valid_for` of 10 s. One rule copies
each sample to site 1, 40 ms away, so its firings queue up. A second rule trips a local breaker at an overload, which
lasts for 5 s.
Expected: the breaker trips.
Got: it never does. The sensor has 256 open firings, so the latest one, the trip, is refused. Its retries are repeats,
which yield to the waiting copies.
Control: the copies have a deadline of 1 s, so that fewer than 256 wait.
"""

import time
from collections import Counter

from checkers.rules_support import Feed, OutcomeLog, query_rows
from harness import Case, PromiseBroken, run_case, wait_until

NETWORK = "[network]\nrtt_ms = [[0, 40, 40], [40, 0, 40], [40, 40, 0]]\n"
SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '10s');
CREATE TABLE display (site integer PRIMARY KEY, mw float8) WITH (site_column = site);
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE PROCEDURE show_flow(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN UPDATE display SET mw = p_mw WHERE site = 1; END $$;
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_closed = false WHERE site = 0; END $$;
CREATE RULE mirror AS ON UPDATE TO flow DO ALSO SELECT trigger_transaction(show_flow(NEW.mw), repeat => '1us'%s);
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(open_breaker(), deadline => '300ms');
"""
BREAKER_QUERY = "SELECT is_closed FROM breaker WHERE site = 0"


def check_trip(case: Case) -> None:
    cluster = case.create_cluster(replica_count=1, settings=NETWORK)
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA % (", deadline => '1s'" if case.is_control else ""))
    client.execute_sql("INSERT INTO display VALUES (1, 0)")
    client.execute_sql("INSERT INTO breaker VALUES (0, true)")
    feed = Feed(case, client, "flow", [(0, 500.0)], 0.01)
    time.sleep(6)
    log = OutcomeLog(case, client, 0)
    feed.rows = [(0, 1200.0)]
    if not wait_until(lambda: query_rows(case, client, BREAKER_QUERY) == [(False,)], 5):
        trips = Counter((entry.status, entry.message) for entry in log.outcomes if entry.procedure == "open_breaker")
        raise PromiseBroken(f"the breaker is still closed after 5 s of overload; trips: {dict(trips)}")


run_case(check_trip)

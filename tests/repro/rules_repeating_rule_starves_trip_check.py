"""docs/rules.md: a rule without a condition acts on each overload, and a rule that repeats faster than its action
commits "loses some firings" of its own.

Trigger: no fault, and default criticalities for both rules. A sensor reports every 20 ms. One rule copies each sample
to site 1, 40 ms away. A rule without a condition checks the same sensor within 100 ms, and trips a local breaker at
criticality 15. An overload lasts for 5 s.
Expected: the breaker trips.
Got: it never does. Each firing of the check counts as a repeat, so it yields to the waiting copies, and is refused.
Control: the threshold is the rule's condition too, so that its firing is the first of an episode.
"""

import time
from collections import Counter

from checkers.rules_support import Feed, OutcomeLog, query_rows
from harness import Case, PromiseBroken, run_case, wait_until

NETWORK = "[network]\nrtt_ms = [[0, 40, 40], [40, 0, 40], [40, 40, 0]]\n"
SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE display (site integer PRIMARY KEY, mw float8) WITH (site_column = site);
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE PROCEDURE show_flow(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN UPDATE display SET mw = p_mw WHERE site = 1; END $$;
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_closed = false WHERE site = 0; END $$;
CREATE PROCEDURE check_flow(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN IF p_mw > 1000 THEN PERFORM trigger_transaction(open_breaker(), criticality => 15); END IF; END $$;
CREATE RULE mirror AS ON UPDATE TO flow DO ALSO SELECT trigger_transaction(show_flow(NEW.mw), repeat => '1us');
CREATE RULE overload AS ON UPDATE TO flow %s
DO ALSO SELECT trigger_transaction(check_flow(NEW.mw), deadline => '100ms');
"""
BREAKER_QUERY = "SELECT is_closed FROM breaker WHERE site = 0"


def check_trip(case: Case) -> None:
    cluster = case.create_cluster(replica_count=1, settings=NETWORK)
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA % ("WHERE NEW.mw > 1000" if case.is_control else ""))
    client.execute_sql("INSERT INTO display VALUES (1, 0)")
    client.execute_sql("INSERT INTO breaker VALUES (0, true)")
    feed = Feed(case, client, "flow", [(0, 500.0)], 0.02)
    time.sleep(2)
    log = OutcomeLog(case, client, 0)
    feed.rows = [(0, 1200.0)]
    if not wait_until(lambda: query_rows(case, client, BREAKER_QUERY) == [(False,)], 5):
        checks = Counter((entry.status, entry.message) for entry in log.outcomes if entry.procedure == "check_flow")
        raise PromiseBroken(f"the breaker is still closed after 5 s of overload; checks: {dict(checks)}")


run_case(check_trip)

"""docs/rules.md: a probe "has no effect and no outcome".

Trigger: no fault. A rule without a condition, at criticality 15, has shed load and added that to a total at site 0. Its
overload lasts, with a sample every 20 ms. Then another line overloads. Its rule, at the default criticality, opens a
breaker at site 1, 40 ms away, and adds to the same total.
Expected: the breaker opens, because no other firing runs.
Got: it never does. Each probe reads the total at criticality 15, which aborts the trip while that waits for its vote.
Control: the first rule has its threshold as a condition too, so it runs no probe.
"""

import time
from collections import Counter

from checkers.rules_support import Feed, OutcomeLog, query_rows
from harness import Case, PromiseBroken, run_case, wait_until

NETWORK = "[network]\nrtt_ms = [[0, 40, 40], [40, 0, 40], [40, 40, 0]]\n"
SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_mw integer) WITH (site_column = site);
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE PROCEDURE check_flow(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN IF p_mw > 1000 THEN UPDATE relief SET shed_mw = shed_mw + 100 WHERE site = 0; END IF; END $$;
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$
BEGIN
    UPDATE breaker SET is_closed = false WHERE site = 1;
    UPDATE relief SET shed_mw = shed_mw + 50 WHERE site = 0;
END $$;
CREATE RULE corridor AS ON UPDATE TO flow WHERE NEW.line = 1 %s
DO ALSO SELECT trigger_transaction(check_flow(NEW.mw), criticality => 15);
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.line = 2 AND NEW.mw > 1000
DO ALSO SELECT trigger_transaction(open_breaker());
"""


def check_trip(case: Case) -> None:
    cluster = case.create_cluster(replica_count=1, settings=NETWORK)
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA % ("AND NEW.mw > 1000" if case.is_control else ""))
    client.execute_sql("INSERT INTO relief VALUES (0, 0)")
    client.execute_sql("INSERT INTO breaker VALUES (1, true)")
    log = OutcomeLog(case, client, 0)

    def count_trips() -> Counter[tuple[str, str]]:
        return Counter((entry.status, entry.message) for entry in log.outcomes if entry.procedure == "open_breaker")

    feed = Feed(case, client, "flow", [(0, 1, 1200.0)], 0.02)
    time.sleep(1)
    assert query_rows(case, client, "SELECT shed_mw FROM relief WHERE site = 0") == [(100,)], "no first action"
    # A stall of this host can let one trip pass between two probes, so three must commit.
    for trip_count in (1, 2, 3):
        feed.rows = [(0, 1, 1200.0), (0, 2, 1200.0)]
        if not wait_until(lambda expected=trip_count: count_trips()["committed", ""] == expected, 5):
            raise PromiseBroken(f"no trip in 5 s of overload {trip_count}: {dict(count_trips())}")
        feed.rows = [(0, 1, 1200.0), (0, 2, 500.0)]
        time.sleep(0.3)
    rows = query_rows(case, client, "SELECT shed_mw FROM relief WHERE site = 0")
    if rows != [(250,)]:
        raise PromiseBroken(f"shed_mw: expected 250, got {rows}")


run_case(check_trip)

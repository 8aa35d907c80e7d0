"""docs/rules.md, Retries: a `failed` key starts again while its condition holds, and the check triggers it.

Trigger: a check reads a setting at site 1, 40 ms away, and always triggers the same two children: `trip_breaker` at
site 2, and `reroute_load`, which writes at site 2. Site 2 is cut off for 2 s as the overload starts, so the trip
becomes `unknown` and the rerouting fails and is retried. The overload lasts, with a sample every 20 ms.
Expected: once site 2 is back, both children commit once.
Got: the trip never runs. Its result, a failure, arrives while a retry's check is running. That check has skipped the
key as `unknown`, so its commit marks it as omitted, and the rerouting's write abandons it.
Control: the sensor sends no sample while the links are repaired, so that no check is running.
"""

import time

from checkers.rules_support import Feed, OutcomeLog, query_rows
from harness import Case, PromiseBroken, run_case, wait_until

NETWORK = "[network]\nrtt_ms = [[0, 40, 2], [40, 0, 40], [2, 40, 0]]\n"
SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE scheme (site integer PRIMARY KEY, is_in_service boolean) WITH (site_column = site);
CREATE TABLE breaker (site integer, line integer, trip_count integer, PRIMARY KEY (site, line))
    WITH (site_column = site);
CREATE TABLE route (site integer, line integer, reroute_count integer, PRIMARY KEY (site, line))
    WITH (site_column = site);
CREATE PROCEDURE trip_breaker(p_line integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET trip_count = trip_count + 1 WHERE site = 2 AND line = p_line; END $$;
CREATE PROCEDURE reroute_load(p_line integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE route SET reroute_count = reroute_count + 1 WHERE site = 2 AND line = p_line; END $$;
CREATE PROCEDURE check_line(p_line integer) LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT is_in_service FROM scheme WHERE site = 1) THEN
        PERFORM trigger_transaction(trip_breaker(p_line), site => 2);
        PERFORM trigger_transaction(reroute_load(p_line));
    END IF;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(check_line(NEW.line), deadline => '300ms');
"""
COUNTS_QUERY = "SELECT trip_count, reroute_count FROM breaker JOIN route USING (site, line)"
ROUND_COUNT = 12


def check_retries(case: Case) -> str:
    cluster = case.create_cluster(replica_count=1, settings=NETWORK)
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO scheme VALUES (1, true)")
    log = OutcomeLog(case, client, 0)
    unknown_count = 0
    for line in range(ROUND_COUNT):
        client.execute_sql("INSERT INTO breaker VALUES (2, $1, 0)", [line])
        client.execute_sql("INSERT INTO route VALUES (2, $1, 0)", [line])
        feed = Feed(case, client, "flow", [(0, line, 500.0)], 0.02)
        time.sleep(0.3)
        cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
        feed.rows = [(0, line, 1200.0)]
        time.sleep(2)
        states = query_rows(case, client, "SELECT procedure_name, state FROM firmdb_failed_actions WHERE site = 0")
        unknown_count += ("trip_breaker", "unknown") in states
        if case.is_control:
            feed.rows = []
            time.sleep(0.5)
        cluster.repair_links()
        time.sleep(0.5)
        feed.rows = [(0, line, 1200.0)]

        def get_counts(line: int = line) -> tuple[int, int]:
            return query_rows(case, client, f"{COUNTS_QUERY} WHERE site = 2 AND line = {line}")[0]

        if not wait_until(lambda: get_counts() == (1, 1), 5):
            reports = [outcome.message for outcome in log.outcomes if outcome.reason == "retry_abandoned"]
            raise PromiseBroken(f"line {line}: (trips, reroutes) is {get_counts()} after 5 s of overload; {reports}")
        feed.stop()
    assert unknown_count > 0, "no trip was handed to the cut-off site"
    return f"both children committed once in {ROUND_COUNT} rounds, {unknown_count} with an unknown trip"


run_case(check_retries)

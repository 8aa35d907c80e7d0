"""docs/rules.md: a rule without a condition acts once on each overload, and `site => n` runs a transaction at site n.

Trigger: no fault. A sensor of site 0 fires a check at site 1, 60 ms away, with a deadline of 200 ms. The check needs
four dependent lookups there (line, corridor, season, limit), and commits after about 35 ms. There are three overloads.
Expected: three sheddings.
Got: one. Probes run at the sensor's site, where each lookup takes a round trip, so every probe misses the deadline and
the first episode never ends.
Control: the sites are 2 ms apart.
"""

import time

from checkers.rules_support import Feed, OutcomeLog, query_rows
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE line (site integer, line integer, corridor integer, PRIMARY KEY (site, line)) WITH (site_column = site);
CREATE TABLE corridor (site integer, corridor integer, season integer, PRIMARY KEY (site, corridor))
    WITH (site_column = site);
CREATE TABLE season (site integer, season integer, rating integer, PRIMARY KEY (site, season))
    WITH (site_column = site);
CREATE TABLE rating (site integer, rating integer, limit_mw float8, PRIMARY KEY (site, rating))
    WITH (site_column = site);
CREATE TABLE relief (site integer PRIMARY KEY, shed_count integer) WITH (site_column = site);
CREATE PROCEDURE check_line(p_line integer, p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    IF p_mw > (SELECT limit_mw FROM line JOIN corridor USING (site, corridor) JOIN season USING (site, season)
               JOIN rating USING (site, rating) WHERE site = 1 AND line = p_line) THEN
        UPDATE relief SET shed_count = shed_count + 1 WHERE site = 1;
    END IF;
END $$;
CREATE RULE overload AS ON UPDATE TO flow
DO ALSO SELECT trigger_transaction(check_line(NEW.line, NEW.mw), site => 1, deadline => '200ms');
"""
ROWS = {"line": "7, 3", "corridor": "3, 2", "season": "2, 5", "rating": "5, 1000", "relief": "0"}


def check_episodes(case: Case) -> None:
    rtt_ms = 2 if case.is_control else 60
    network = f"[network]\nrtt_ms = [[0, {rtt_ms}], [{rtt_ms}, 0]]\n"
    cluster = case.create_cluster(site_count=2, replica_count=1, settings=network)
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    for table, values in ROWS.items():
        client.execute_sql(f"INSERT INTO {table} VALUES (1, {values})")
    log = OutcomeLog(case, client, 0)
    feed = Feed(case, client, "flow", [])
    for mw in (500.0, 1200.0) * 3:
        feed.rows = [(0, 7, mw)]
        time.sleep(2)
    print([outcome.message for outcome in log.outcomes if outcome.reason == "retry_abandoned"])
    expect_equal("shed count", query_rows(case, client, "SELECT shed_count FROM relief"), [(3,)])


run_case(check_episodes)

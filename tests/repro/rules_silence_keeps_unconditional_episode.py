"""docs/rules.md: under `until_committed`, an episode "also ends when the reading has been expired for 60 s".

Trigger: no fault. A rule without a condition trips a line. The dead line's sensor is silent for 65 s. The line is then
closed again onto a fault, so its first samples show a new overload.
Expected: a second trip.
Got: none, and no report, for as long as the overload lasts. Silence ends only the episodes of rules with a condition.
Control: the threshold is the rule's condition too.
"""

import time

from checkers.rules_support import Feed, query_rows
from harness import Case, expect_equal, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE breaker (site integer PRIMARY KEY, trip_count integer) WITH (site_column = site);
CREATE PROCEDURE trip_line() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET trip_count = trip_count + 1 WHERE site = 0; END $$;
CREATE PROCEDURE check_flow(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN IF p_mw > 1000 THEN PERFORM trigger_transaction(trip_line()); END IF; END $$;
CREATE RULE overload AS ON UPDATE TO flow %s DO ALSO SELECT trigger_transaction(check_flow(NEW.mw));
"""


def check_episodes(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA % ("WHERE NEW.mw > 1000" if case.is_control else ""))
    client.execute_sql("INSERT INTO breaker VALUES (0, 0)")

    def get_trip_count() -> int:
        return query_rows(case, client, "SELECT trip_count FROM breaker")[0][0]

    feed = Feed(case, client, "flow", [(0, 1200.0)])
    assert wait_until(lambda: get_trip_count() == 1, 10), "the rule should have acted"
    time.sleep(1)
    expect_equal("trip count of the first overload", get_trip_count(), 1)
    feed.rows = []
    time.sleep(65)
    feed.rows = [(0, 1200.0)]
    time.sleep(3)
    expect_equal("trip count after the silence", get_trip_count(), 2)


run_case(check_episodes)

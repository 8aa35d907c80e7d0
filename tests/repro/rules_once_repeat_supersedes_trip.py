"""The repeat of a minor `once` rule after a restart does not abort a more critical trip.

Trigger:  one sample fires a report of criticality 3, which waits for a lock, and a trip of criticality 15 at site 1,
          which waits for a fresh voltage. The sensor's site restarts, which interrupts the report. The next sample is
          below the trip's threshold and above the report's, and fires only the report's repeat. The voltage follows.
Expected: the trip commits, because a repeat never aborts a more critical firing.
Got:      the repeat has the rights of a first firing, and the trip aborts with superseded.
Control:  the site does not restart.
"""

import contextlib
import math
import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE sensor (site integer PRIMARY KEY, value float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '30s');
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE TABLE report (site integer PRIMARY KEY, report_count integer) WITH (site_column = site);
CREATE PROCEDURE report_load() LANGUAGE plpgsql AS $$
BEGIN UPDATE report SET report_count = report_count + 1 WHERE site = 0; END $$;
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT value FROM sensor WHERE site = 1) > 0 THEN UPDATE breaker SET is_closed = false WHERE site = 1; END IF;
END $$;
CREATE RULE high_load AS ON UPDATE TO sensor WHERE NEW.site = 0 AND NEW.value > 100
DO ALSO SELECT trigger_transaction(report_load(), criticality => 3, deadline => '3s', repeat => 'once');
CREATE RULE trip AS ON UPDATE TO sensor WHERE NEW.site = 0 AND NEW.value > 1000
DO ALSO SELECT trigger_transaction(open_breaker(), site => 1, criticality => 15, deadline => '20s');
"""


def check_trip(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (1, true)")
    client.execute_sql("INSERT INTO report VALUES (0, 0)")

    def publish_sample(site: int, value: float) -> None:
        client.publish_readings("sensor", [(site, value, datetime.now(UTC))])
        time.sleep(0.1)

    publish_sample(1, math.nan)
    with contextlib.suppress(case.firmdb.Error), client.begin_transaction(criticality=15, timeout=30) as block:
        block.execute_sql("SELECT report_count FROM report WHERE site = 0 FOR UPDATE")
        publish_sample(0, 1200.0)
        if not case.is_control:
            cluster.kill_nodes(*cluster.get_site_nodes(0))
            cluster.start_nodes(*cluster.get_site_nodes(0))
            assert cluster.wait_until_healthy()
    time.sleep(0.5)
    publish_sample(0, 500.0)
    time.sleep(2.5)
    publish_sample(1, 11000.0)
    time.sleep(1)
    query = "SELECT rule_name, status, reason FROM firmdb_transactions WHERE rule_name <> '' ORDER BY decided_at"
    outcomes = [tuple(row) for row in client.execute_sql(query).rows]
    if client.execute_sql("SELECT is_closed FROM breaker").rows == [(True,)]:
        raise PromiseBroken(f"the breaker is closed after {outcomes}")
    return str(outcomes)


run_case(check_trip)

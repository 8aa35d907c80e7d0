"""An overdue, superseded reset stays fenced after a failover at its sensor's site.

Trigger: a reset's child waits at site 2, which is cut off. The first trip is refused because site 1 is paused. The
leader of site 0 fails, and the next sample repeats the trip. Site 2 then regains its link to site 1 first.
Expected: the breaker ends open.
Got: the new leader has lost the supersession and a repeat adds none, so the reset's child commits after the trip.
Control: the leader does not fail.
"""

import math
import signal
import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE sensor (site integer PRIMARY KEY, value float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '10s');
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE PROCEDURE close_breaker() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT value FROM sensor WHERE site = 2) > 0 THEN UPDATE breaker SET is_closed = true WHERE site = 1; END IF;
END $$;
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_closed = false WHERE site = 1; END $$;
CREATE PROCEDURE check_load() LANGUAGE plpgsql AS $$
BEGIN PERFORM trigger_transaction(close_breaker(), extension => '8s'); END $$;
CREATE RULE reset AS ON UPDATE TO sensor WHERE NEW.site = 0 AND NEW.value < 900
DO ALSO SELECT trigger_transaction(check_load(), site => 2, criticality => 3, deadline => '150ms', repeat => 'once');
CREATE RULE trip AS ON UPDATE TO sensor WHERE NEW.site = 0 AND NEW.value > 1000
DO ALSO SELECT trigger_transaction(open_breaker(), site => 1, criticality => 15, deadline => '300ms');
"""


def check_order(case: Case) -> str:
    cluster = case.start_cluster()
    client = cluster.connect_client(site=1)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (1, true)")

    def isolate_site(site: int) -> None:
        cluster.cut_links(cluster.get_site_nodes(site), set(cluster.nodes) - set(cluster.get_site_nodes(site)))
        time.sleep(0.5)

    def publish_sample(site: int, value: float) -> None:
        client.publish_readings("sensor", [(site, value, datetime.now(UTC))])
        time.sleep(0.3)

    publish_sample(2, math.nan)
    publish_sample(0, 500.0)
    isolate_site(2)
    cluster.signal_nodes(signal.SIGSTOP, *cluster.get_site_nodes(1))
    time.sleep(0.3)
    cluster.connect_client().publish_readings("sensor", [(0, 1200.0, datetime.now(UTC))])
    time.sleep(0.6)
    cluster.signal_nodes(signal.SIGCONT, *cluster.get_site_nodes(1))
    time.sleep(0.5)
    if not case.is_control:
        cluster.kill_nodes(cluster.find_leader(0))
    time.sleep(0.5)
    publish_sample(0, 1200.0)
    running_nodes = [node for node in cluster.get_site_nodes(0) if node in cluster.processes]
    cluster.signal_nodes(signal.SIGSTOP, *running_nodes)
    cluster.repair_links()
    isolate_site(0)
    cluster.signal_nodes(signal.SIGCONT, *running_nodes)
    publish_sample(2, 11000.0)
    cluster.repair_links()
    time.sleep(1)
    query = "SELECT procedure_name, status, reason FROM firmdb_transactions WHERE procedure_name LIKE '%breaker'"
    outcomes = [tuple(row) for row in client.execute_sql(query).rows]
    assert ("open_breaker", "committed", "none") in outcomes, outcomes
    if client.execute_sql("SELECT is_closed FROM breaker").rows == [(True,)]:
        raise PromiseBroken(f"the breaker is closed after {outcomes}")
    return str(outcomes)


run_case(check_order)

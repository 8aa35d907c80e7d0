"""A sensor's firings take effect in the order of its samples, also if the later one has nothing to change.

Trigger: the breaker is open, and a reclosure at site 2 waits for a fresh voltage. Site 2 is cut off, and the next
sample fires a trip whose UPDATE has the condition is_closed. Site 2 regains its link to site 1 before site 0 does.
Expected: the breaker ends open.
Got: the trip writes no row and raises no fence, so the older reclosure commits after it.
Control: no link is cut.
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
BEGIN UPDATE breaker SET is_closed = false WHERE site = 1 AND is_closed; END $$;
CREATE RULE reset AS ON UPDATE TO sensor WHERE NEW.site = 0 AND NEW.value < 900
DO ALSO SELECT trigger_transaction(close_breaker(), site => 2);
CREATE RULE trip AS ON UPDATE TO sensor WHERE NEW.site = 0 AND NEW.value > 1000
DO ALSO SELECT trigger_transaction(open_breaker(), site => 1, criticality => 15, deadline => '300ms', repeat => 'once');
"""


def check_order(case: Case) -> str:
    cluster = case.start_cluster()
    client = cluster.connect_client(site=1)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (1, false)")

    def isolate_site(site: int) -> None:
        if not case.is_control:
            cluster.cut_links(cluster.get_site_nodes(site), set(cluster.nodes) - set(cluster.get_site_nodes(site)))
        time.sleep(0.5)

    def publish_sample(site: int, value: float) -> None:
        client.publish_readings("sensor", [(site, value, datetime.now(UTC))])
        time.sleep(0.3)

    publish_sample(2, math.nan)
    publish_sample(0, 500.0)
    isolate_site(2)
    publish_sample(0, 1200.0)
    cluster.signal_nodes(signal.SIGSTOP, *cluster.get_site_nodes(0))
    cluster.repair_links()
    isolate_site(0)
    cluster.signal_nodes(signal.SIGCONT, *cluster.get_site_nodes(0))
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

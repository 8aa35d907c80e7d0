"""An older reset at a site that is cut off, and a later trip of the same breaker."""

import math
import signal
import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken

SCHEMA = """
CREATE TABLE sensor (site integer PRIMARY KEY, value float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '10s');
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE PROCEDURE close_breaker() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT value FROM sensor WHERE site = 2) > 0 THEN UPDATE breaker SET is_closed = true WHERE site = 1; END IF;
END $$;
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$ BEGIN UPDATE breaker SET is_closed = false WHERE site = 1;
    END $$;
CREATE RULE reset AS ON UPDATE TO sensor WHERE NEW.site = 0 AND NEW.value < 900
DO ALSO SELECT trigger_transaction(close_breaker(), site => 2);
CREATE RULE trip AS ON UPDATE TO sensor WHERE NEW.site = 0 AND NEW.value > 1000
DO ALSO SELECT trigger_transaction(open_breaker(), site => 1, criticality => 15, deadline => '300ms');
"""


def check_order(case: Case, restarts_site: bool = False, schema: str = SCHEMA, is_closed: bool = True) -> None:
    """With `restarts_site`, all nodes of site 1 restart before site 2 returns."""
    cluster = case.start_cluster()
    client = cluster.connect_client(site=1)
    client.apply_definitions(schema)
    client.execute_sql("INSERT INTO breaker VALUES (1, $1)", [is_closed])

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
    if restarts_site:
        cluster.kill_nodes(*cluster.get_site_nodes(1))
        cluster.start_nodes(*cluster.get_site_nodes(1))
        time.sleep(2)
    cluster.repair_links()
    isolate_site(0)
    cluster.signal_nodes(signal.SIGCONT, *cluster.get_site_nodes(0))
    publish_sample(2, 11000.0)
    cluster.repair_links()
    time.sleep(1)
    outcomes = client.execute_sql(
        "SELECT rule_name, status, message FROM firmdb_transactions WHERE rule_name <> ''"
    ).rows
    assert ("trip", "committed") in [outcome[:2] for outcome in outcomes], outcomes
    if client.execute_sql("SELECT is_closed FROM breaker").rows == [(True,)]:
        raise PromiseBroken(f"the breaker is closed after {outcomes}")

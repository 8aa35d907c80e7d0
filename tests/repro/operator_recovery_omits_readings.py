"""docs/promises.md, P3: no committed transaction omitted a missing reading.

Trigger:  a rule at site 0 sums the generators of all sites on each of its samples, and sheds load below 250 MW. Each of
          three sites generates 100 MW throughout, and reports twice a second. Site 2 is lost, and recovered from its
          replica, which has every commit and knows the sensor. The feed keeps running.
Expected: each check sums 300 MW or fails, so nothing is shed.
Got:      the new site 2 serves without knowing its sensors. Until their next samples, checks commit with a sum of 200
          MW, and shed load.
Control:  site 2 restarts from its own directory.
"""

import contextlib
import threading
import time
from datetime import UTC, datetime

from checkers.operator_support import destroy_site, recover_sites
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE generation (site int, unit int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, unit))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE frequency (site int PRIMARY KEY, hz float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE shed_order (site int, ordered_at timestamptz, total_mw float8, PRIMARY KEY (site, ordered_at))
    WITH (site_column = site);
CREATE PROCEDURE check_balance() LANGUAGE plpgsql AS $$ DECLARE total_mw float8; BEGIN
    SELECT sum(mw) INTO total_mw FROM generation;
    IF total_mw < 250 THEN INSERT INTO shed_order VALUES (0, event_time(), total_mw); END IF;
END $$;
"""
RULE = """
CREATE RULE balance AS ON UPDATE TO frequency WHERE NEW.hz > 0
DO ALSO SELECT trigger_transaction(check_balance(), repeat => '1ms');
"""
LOST_NODE = (2, 0)


def check_orders(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA)
    stop_event = threading.Event()

    def run_feed(feed: object, table: str, values: tuple, period_seconds: float) -> None:
        while not stop_event.wait(period_seconds):
            with contextlib.suppress(case.firmdb.Error):
                feed.queue_readings(table, [(*values, datetime.now(UTC))])

    feeds = [(cluster.connect_client(site), "generation", (site, 1, 100.0), 0.5) for site in range(3)]
    for arguments in [*feeds, (client, "frequency", (0, 50.0), 0.02)]:
        threading.Thread(target=run_feed, args=arguments, daemon=True).start()
    time.sleep(1.5)
    client.apply_definitions(RULE)
    time.sleep(1)
    assert client.execute_sql("SELECT total_mw FROM shed_order WHERE site = 0").rows == []

    # A sample can arrive before the first check, so the loss is repeated.
    for _ in range(3):
        if case.is_control:
            cluster.kill_nodes(LOST_NODE)
            time.sleep(3)
            cluster.start_nodes(LOST_NODE)
        else:
            directory = destroy_site(cluster, 2)
            time.sleep(3)
            recover_sites(cluster, [2], "replica", directory)
        assert cluster.wait_until_healthy()
        time.sleep(4)
        rows = client.execute_sql("SELECT total_mw, count(*) FROM shed_order WHERE site = 0 GROUP BY total_mw").rows
        expect_equal("shed orders as (total_mw, count)", rows, [])
        expect_equal("total generation", client.execute_sql("SELECT sum(mw) FROM generation").rows, [(300.0,)])


run_case(check_orders)

"""Starts a hold-off, restarts its site with the clock an hour ahead, and checks that it still holds."""

import time
from collections.abc import Callable
from datetime import UTC, datetime, timedelta

from checkers.clock_offset import set_clock_offset
from harness import Case, expect_equal

SCHEMA = """
CREATE TABLE flow (site int, line int, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE feeder (site int PRIMARY KEY, shed_count int) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_site int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET shed_count = shed_count + 1 WHERE site = p_site; END $$;
CREATE RULE overload AS ON UPDATE TO flow DO ALSO SELECT trigger_transaction(shed_load(NEW.site),
    hold_off => '30 minutes', hold_off_group => 'north', hold_off_site => {site});
"""


def check_hold_off(case: Case, site_count: int, on_stop: Callable[[], None] = lambda: None) -> None:
    site = site_count // 2
    cluster = case.start_cluster(site_count=site_count, replica_count=1)
    cluster.connect_client().apply_definitions(SCHEMA.format(site=site))

    def count_actions_after_overload(line: int, offset_seconds: int) -> int:
        with cluster.connect_client(site) as client:
            client.execute_sql("INSERT INTO feeder VALUES ($1, 0) ON CONFLICT DO NOTHING", [site], timeout=5)
            client.publish_readings("flow", [(site, line, datetime.now(UTC) + timedelta(seconds=offset_seconds))])
            time.sleep(1)
            return int(client.execute_sql("SELECT shed_count FROM feeder WHERE site = $1", [site]).rows[0][0])

    assert count_actions_after_overload(0, 0) == 1
    cluster.kill_nodes((site, 0))
    on_stop()
    offset_seconds = 0 if case.is_control else 3600
    cluster.start_nodes((site, 0), environment=set_clock_offset(cluster.root, offset_seconds))
    cluster.find_leader(site)
    expect_equal("action count", count_actions_after_overload(1, offset_seconds), 1)

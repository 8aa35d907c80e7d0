"""BRIEF.md: overload refuses the lowest criticality first. Work that needs only healthy shards must continue.

Trigger: site 1 has two shards. A storm of firings at criticality 9 overloads the first, and the second is idle. A rule
at site 0, with the default criticality 8, trips a breaker of the second shard at each sample, with `site => 1`.
Expected: its firings commit, as do those of a rule of criticality 0 without `site`.
Got: every firing is handed to the first shard, which refuses nearly all.
Control: the storm's sensors are at the second shard, and the breaker is at the first.
"""

import time

from checkers.cluster_support import ShardedCluster
from checkers.rules_support import Feed, query_rows
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE storm (site int, zone int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, zone, line))
    WITH (site_column = site, shard_column = zone, shard_range_size = 1, time_column = sampled_at, valid_for = '1s');
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE breaker (site int, zone int, line int, trip_count int, PRIMARY KEY (site, zone, line))
    WITH (site_column = site, shard_column = zone, shard_range_size = 1);
CREATE PROCEDURE open_breaker(p_line int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET trip_count = trip_count + 1 WHERE site = 1 AND zone = {idle_zone} AND line = p_line;
END $$;
CREATE PROCEDURE check_line() LANGUAGE plpgsql AS $$ DECLARE total bigint := 0; BEGIN
    FOR index IN 1..4000 LOOP total := total + index; END LOOP;
END $$;
CREATE RULE trip AS ON UPDATE TO flow WHERE NEW.line = 1 AND NEW.mw > 1000 DO ALSO
    SELECT trigger_transaction(open_breaker(1), deadline => '300ms', site => 1, repeat => '1us');
CREATE RULE minor AS ON UPDATE TO flow WHERE NEW.line = 2 AND NEW.mw > 1000 DO ALSO
    SELECT trigger_transaction(open_breaker(2), deadline => '300ms', criticality => 0, repeat => '1us');
"""
RULE = """
CREATE RULE storm{index} AS ON UPDATE TO storm WHERE NEW.mw > 1000 DO ALSO
    SELECT trigger_transaction(check_line(), criticality => 9, deadline => '500ms', repeat => '1us');
"""


def check_remote_child(case: Case) -> str:
    storm_zone, idle_zone = (1, 0) if case.is_control else (0, 1)
    cluster = ShardedCluster(case, [1, 2, 1], [1, 1, 1])
    cluster.start_all()
    client = cluster.connect_client(0)
    rules = "".join(RULE.format(index=index) for index in range(20))
    client.apply_definitions(SCHEMA.format(idle_zone=idle_zone) + rules)
    client.execute_sql("INSERT INTO breaker VALUES (1, $1, 1, 0), (1, $1, 2, 0)", [idle_zone])
    storm_rows = [(1, storm_zone, line, 1200.0) for line in range(500)]
    storm = Feed(case, cluster.connect_client(1), "storm", storm_rows, 0.1)
    time.sleep(2)
    feed = Feed(case, client, "flow", [(0, 1, 1200.0), (0, 2, 1200.0)], 0.1)
    time.sleep(5)
    feed.stop()
    time.sleep(0.5)
    storm.stop()
    time.sleep(1)
    rows = dict(query_rows(case, client, "SELECT line, trip_count FROM breaker"))
    summary = f"of about 50 firings each, {rows[1]} of criticality 8 and {rows[2]} of criticality 0 committed"
    assert rows[2] >= 40, f"the other shard is not idle: {summary}"
    if rows[1] < 30:
        raise PromiseBroken(summary)
    return summary


run_case(check_remote_child)

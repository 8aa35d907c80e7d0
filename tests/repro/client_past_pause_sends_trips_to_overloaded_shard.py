"""docs/shards.md: clients avoid a shard that sheds their criticality, "unless the other shards fail too".

Trigger: a site has two shards. The second one is paused for 1 s (argument `cut`: cut off), and is healthy and idle
afterwards. A storm of firings at criticality 9 then overloads the first. A client trips a breaker of the second shard
at criticality 8, with the default options.
Expected: the trips commit, as do calls of criticality 0 that name the second shard. 58365e87 commits half of them.
Got: every trip is sent to the overloaded shard, and refused, until 8 s after the pause.
Control: no pause.
"""

import signal
import time
from collections import Counter

from checkers.cluster_support import ShardedCluster
from checkers.rules_support import Feed
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE breaker (site int, line int, trip_count bigint, PRIMARY KEY (site, line))
    WITH (site_column = site, shard_column = line, shard_range_size = 1);
CREATE PROCEDURE trip_line(p_line int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET trip_count = trip_count + 1 WHERE site = 0 AND line = p_line;
END $$;
CREATE PROCEDURE check_line() LANGUAGE plpgsql AS $$ DECLARE total bigint := 0; BEGIN
    FOR index IN 1..4000 LOOP total := total + index; END LOOP;
END $$;
"""
RULE = """
CREATE RULE storm{index} AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO
    SELECT trigger_transaction(check_line(), criticality => 9, deadline => '500ms', repeat => '1us');
"""


def check_trips(case: Case) -> str:
    cluster = ShardedCluster(case, [2, 1, 1], [1, 1, 1])
    cluster.start_all()
    client, storm_client = cluster.connect_client(0), cluster.connect_client(0)
    client.apply_definitions(SCHEMA + "".join(RULE.format(index=index) for index in range(20)))
    client.execute_sql("INSERT INTO breaker VALUES (0, 1, 0)")
    if "cut" in case.arguments:
        cluster.cut_links(["0-1.0"], ["0.0", "1.0", "2.0"])
    elif not case.is_control:
        cluster.processes["0-1.0"].send_signal(signal.SIGSTOP)
    time.sleep(1)
    cluster.repair_links()
    cluster.processes["0-1.0"].send_signal(signal.SIGCONT)
    time.sleep(0.5)
    feed = Feed(case, storm_client, "flow", [(0, line, 1200.0) for line in range(500)], 0.1)
    time.sleep(2)
    trip_counts: Counter[str] = Counter()
    minor_counts: Counter[str] = Counter()
    for counts, criticality, shard in [(trip_counts, 8, None), (minor_counts, 0, 1)]:
        for _ in range(40):
            try:
                client.call_procedure("trip_line", [1], timeout=0.3, criticality=criticality, home_shard=shard)
                counts["committed"] += 1
            except case.firmdb.Error as error:
                counts[error.reason] += 1
            time.sleep(0.05)
    feed.stop()
    summary = f"criticality 8: {dict(trip_counts)}; criticality 0 with home_shard: {dict(minor_counts)}"
    assert minor_counts["committed"] >= 36, f"the second shard is not idle: {summary}"
    if trip_counts["committed"] < 12:
        raise PromiseBroken(f"trips that need only the idle shard were refused: {summary}")
    return summary


run_case(check_trips)

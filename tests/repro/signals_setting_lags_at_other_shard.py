"""docs/signals.md, Settings: an UPDATE through the sensor's site applies to the next sample.

Trigger: no fault. The site has three shards, and its readings and settings are split alike. 120 times, a client raises
a line's pickup, waits for the commit, and then publishes a flow that is above the old pickup and below the new one.
Expected: no trip. The last flow is above its pickup, and trips.
Got: most of those samples trip on the old pickup. The shard that coordinates the UPDATE answers the client about
1 ms before it tells the row's shard, and a lookup ignores an undecided write. Unsplit tables have it too.
Control: the site has one shard.
"""

import time

from checkers.signals_support import LONG_TIMEOUTS, get_time, start_sharded_cluster
from harness import Case, PromiseBroken, expect_equal, run_case

SCHEMA = """
CREATE TABLE tie_flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, shard_column = line, valid_for = '2s');
CREATE TABLE line_setting (site integer, line integer, pickup_mw float8, PRIMARY KEY (site, line))
    WITH (site_column = site, shard_column = line);
CREATE TABLE trip (site integer, line integer, mw float8, PRIMARY KEY (site, line, mw))
    WITH (site_column = site, shard_column = line);
CREATE PROCEDURE record_trip(p_line integer, p_mw float8) LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO trip VALUES (0, p_line, p_mw);
END $$;
CREATE RULE line_overload AS ON UPDATE TO tie_flow
WHERE NEW.mw > (SELECT pickup_mw FROM line_setting WHERE site = NEW.site AND line = NEW.line)
DO ALSO SELECT trigger_transaction(record_trip(NEW.line, NEW.mw), criticality => 15);
"""
LINE_COUNT = 120


def check_settings(case: Case) -> str:
    client = start_sharded_cluster(case, [1 if case.is_control else 3], settings=LONG_TIMEOUTS).connect_client()
    client.apply_definitions(SCHEMA)
    for line in range(LINE_COUNT):
        client.execute_sql("INSERT INTO line_setting VALUES (0, $1, 1000)", [line])
    time.sleep(0.2)
    for line in range(LINE_COUNT):
        client.execute_sql("UPDATE line_setting SET pickup_mw = 2000 WHERE site = 0 AND line = $1", [line])
        client.publish_readings("tie_flow", [(0, line, 1500.0, get_time())])
    time.sleep(0.5)
    trip_count = client.execute_sql("SELECT count(*) FROM trip").rows[0][0]
    if trip_count > 0:
        raise PromiseBroken(f"{trip_count} of {LINE_COUNT} lines tripped at 1,500 MW with a committed pickup of 2,000")
    client.publish_readings("tie_flow", [(0, 0, 2500.0, get_time())])
    time.sleep(0.5)
    expect_equal("trips after 2,500 MW", client.execute_sql("SELECT mw FROM trip").rows, [(2500.0,)])
    return "each sample used the new pickup"


run_case(check_settings)

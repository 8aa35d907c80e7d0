"""A rule without a condition acts once on one overload, also if each of its stages tests the load itself.

Trigger:  the check always triggers stage 1, which sheds at site 1 from 900 to 1,500 MW, and stage 2, which sheds at
          site 2 above that. Site 2 is down from the start. The load is 1,200, then 1,600, then 1,200 MW.
Expected: stage 1 sheds once.
Got:      twice. Stage 2's key is failed in the episode, so the probe at 1,600 MW ignores it and ends the episode.
Control:  site 2 runs.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE feeder (site integer PRIMARY KEY, min_mw float8, max_mw float8, shed_count bigint)
    WITH (site_column = site);
CREATE PROCEDURE shed_in_band(p_site integer, p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM 1 FROM feeder WHERE site = p_site AND p_mw > min_mw AND p_mw <= max_mw;
    IF FOUND THEN UPDATE feeder SET shed_count = shed_count + 1 WHERE site = p_site; END IF;
END $$;
CREATE PROCEDURE check_line(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM trigger_transaction(shed_in_band(1, p_mw), idempotency_key => 'stage 1');
    PERFORM trigger_transaction(shed_in_band(2, p_mw), idempotency_key => 'stage 2');
END $$;
CREATE RULE overload AS ON UPDATE TO flow DO ALSO SELECT trigger_transaction(check_line(NEW.mw), deadline => '300ms');
"""


def check_episode(case: Case) -> None:
    cluster = case.start_cluster(site_count=4, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (1, 900, 1500, 0), (2, 1500, 9000, 0)")
    if not case.is_control:
        cluster.kill_nodes((2, 0))
    time.sleep(1)
    for mw in [1200.0] * 8 + [1600.0] * 8 + [1200.0] * 8:
        client.publish_readings("flow", [(0, mw, datetime.now(UTC))])
        time.sleep(0.2)
    rows = client.execute_sql("SELECT shed_count FROM feeder WHERE site = 1").rows
    expect_equal("actions of stage 1", rows, [(1,)])


run_case(check_episode)

"""A hold-off at a site whose clock is correct ends on time, also if its neighbor's clock is behind at a restart.

Trigger:  in a cluster of two sites, a rule starts a hold-off of 8 s at site 1. That site is down for 10 s. Meanwhile
          the clock of site 0 falls an hour behind. Site 1 starts, and gets the next overload.
Expected: the rule acts again.
Got:      it is held off, because site 1 takes its whole downtime for a forward step.
Control:  the clock of site 0 stays correct.
"""

import time
from datetime import UTC, datetime

from checkers.clock_offset import set_clock_offset
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE feeder (site int PRIMARY KEY, shed_count int) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_site int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET shed_count = shed_count + 1 WHERE site = p_site; END $$;
CREATE RULE overload AS ON UPDATE TO flow DO ALSO SELECT trigger_transaction(shed_load(NEW.site),
    deadline => '500ms', hold_off => '8s', hold_off_group => 'north', hold_off_site => 1);
"""


def check_hold_off(case: Case) -> None:
    cluster = case.create_cluster(site_count=2, replica_count=1)
    cluster.start_nodes((0, 0), environment=set_clock_offset(cluster.root, 0))
    cluster.start_nodes((1, 0))
    assert cluster.wait_until_healthy()
    cluster.connect_client().apply_definitions(SCHEMA)
    time.sleep(1)

    def count_actions_after_overload(line: int) -> int:
        with cluster.connect_client(1) as client:
            client.execute_sql("INSERT INTO feeder VALUES (1, 0) ON CONFLICT DO NOTHING", timeout=5)
            client.publish_readings("flow", [(1, line, datetime.now(UTC))])
            time.sleep(1)
            return int(client.execute_sql("SELECT shed_count FROM feeder WHERE site = 1").rows[0][0])

    assert count_actions_after_overload(0) == 1
    cluster.kill_nodes((1, 0))
    set_clock_offset(cluster.root, 0 if case.is_control else -3600)
    time.sleep(10)
    cluster.start_nodes((1, 0))
    cluster.find_leader(1)
    expect_equal("action count", count_actions_after_overload(1), 2)


run_case(check_hold_off)

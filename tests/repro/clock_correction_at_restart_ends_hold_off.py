"""A hold-off ends early if a site's clock steps backward, and is correct again at its next restart.

Trigger:  a rule starts a hold-off of 30 minutes. Its site's clock steps back by an hour. The site is restarted
          on the same machine, without a reboot, with the correct time.
          Arguments select other steps, such as `restart:-3600 restart:0`. `neighbors` adds two running sites.
Expected: the next overload is held off, because the machine's monotonic clock shows the step.
Got:      the rule acts again.
Control:  the clock does not step.
"""

import time
from datetime import UTC, datetime, timedelta

from checkers.clock_offset import set_clock_offset
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE feeder (site int PRIMARY KEY, shed_count int) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_site int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET shed_count = shed_count + 1 WHERE site = p_site; END $$;
CREATE RULE overload AS ON UPDATE TO flow DO ALSO SELECT trigger_transaction(shed_load(NEW.site),
    deadline => '500ms', hold_off => '30 minutes', hold_off_group => 'north', hold_off_site => 0);
"""


def check_hold_off(case: Case) -> None:
    cluster = case.create_cluster(site_count=3 if "neighbors" in case.arguments else 1, replica_count=1)
    cluster.start_nodes(*cluster.nodes[1:])
    environment = set_clock_offset(cluster.root, 0)
    cluster.start_nodes((0, 0), environment=environment)
    assert cluster.wait_until_healthy()
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA)
        client.execute_sql("INSERT INTO feeder VALUES (0, 0)", timeout=5)

    def count_actions_after_overload(line: int, offset_seconds: int) -> int:
        with cluster.connect_client() as client:
            sampled_at = datetime.now(UTC) + timedelta(seconds=offset_seconds - 0.02)
            client.publish_readings("flow", [(0, line, sampled_at)])
            time.sleep(1)
            return int(client.execute_sql("SELECT shed_count FROM feeder WHERE site = 0", timeout=5).rows[0][0])

    assert count_actions_after_overload(0, 0) == 1
    for step in [text for text in case.arguments if ":" in text] or ["step:-3600", "restart:0"]:
        kind, offset_text = step.split(":")
        offset_seconds = 0 if case.is_control else int(offset_text)
        if kind == "restart":
            cluster.kill_nodes((0, 0))
        set_clock_offset(cluster.root, offset_seconds)
        time.sleep(2.5)
        if kind == "restart":
            cluster.start_nodes((0, 0), environment=environment)
            assert cluster.wait_until_healthy()
        time.sleep(1)
    expect_equal("action count", count_actions_after_overload(1, offset_seconds), 1)


run_case(check_hold_off)

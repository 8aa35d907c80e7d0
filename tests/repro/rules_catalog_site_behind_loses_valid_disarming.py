"""A disarming that was acknowledged before a REVOKE is lost if site 0 has started with its clock behind.

Trigger:  site 0 restarts with its clock 10 s behind. Site 2 is cut off, and a role with ARM disarms a rule there.
          ARM is revoked 2 s later. Site 0's clock is then corrected, and the links are repaired.
Expected: the rule is disarmed at every site.
Got:      the other sites reject the change permanently, and the rule trips the line.
Control:  site 0's clock is correct.
"""

import time
from datetime import UTC, datetime
from typing import Any

from checkers.clock_offset import set_clock_offset
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int PRIMARY KEY, at timestamptz, mw float8)
    WITH (site_column = site, time_column = at, valid_for = '1s');
CREATE TABLE feeder (site int PRIMARY KEY, trip_count int) WITH (site_column = site);
CREATE PROCEDURE trip_line(p_site int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET trip_count = trip_count + 1 WHERE site = p_site; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 900
    DO ALSO SELECT trigger_transaction(trip_line(NEW.site), deadline => '500ms');
CREATE ROLE dispatcher; GRANT ARM ON flow TO dispatcher; GRANT ARM ON feeder TO dispatcher"""


def count_trips_after_overload(client: Any) -> int:
    client.execute_sql("INSERT INTO feeder VALUES (0, 0)", timeout=5)
    client.publish_readings("flow", [(0, datetime.now(UTC), 1000.0)])
    time.sleep(1)
    return int(client.execute_sql("SELECT trip_count FROM feeder WHERE site = 0", timeout=5).rows[0][0])


def check_arming(case: Case) -> None:
    cluster = case.create_cluster(replica_count=1)
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    administrator = cluster.connect_client()
    administrator.apply_definitions(SCHEMA)
    cluster.run_command("credentials", "issue", "--role", "dispatcher").check_returncode()
    dispatcher = cluster.connect_client(2, role="dispatcher")
    dispatcher.execute_sql("SELECT 1", timeout=5)
    cluster.kill_nodes((0, 0))
    cluster.start_nodes((0, 0), environment=set_clock_offset(cluster.root, 0 if case.is_control else -10))
    assert cluster.wait_until_healthy()
    time.sleep(1)
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    dispatcher.execute_sql("CALL disarm_rule('overload')", timeout=2)
    time.sleep(2)
    administrator.apply_definitions("REVOKE ARM ON flow FROM dispatcher")
    set_clock_offset(cluster.root, 0)
    time.sleep(3)
    cluster.repair_links()
    time.sleep(5)
    expect_equal("trips of the disarmed rule at site 0", count_trips_after_overload(cluster.connect_client()), 0)


run_case(check_arming)

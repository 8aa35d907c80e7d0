"""A backward clock step during a split lets a revoked role's arming change spread.

Trigger:  site 2 is cut off. ARM is revoked at site 0, and 3 s later the role disarms a rule at site 2. All clocks are
          then corrected by -10 s, and the links are repaired.
          Argument `before`: site 0 is cut off instead, and the correction (-60 s) precedes the REVOKE.
          Argument `restart`: only site 2's clock is wrong. It restarts 60 s behind before the repair.
Expected: site 0 does not adopt the change, and its rule trips the line.
Got:      the rule is disarmed at every site.
Control:  the clocks do not step.
"""

import time
from datetime import UTC, datetime, timedelta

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
CREATE ROLE dispatcher; GRANT ARM ON flow TO dispatcher"""


def check_arming(case: Case) -> None:
    is_step_first, is_restart = "before" in case.arguments, "restart" in case.arguments
    initial_offset = 0 if case.is_control or is_restart else 60 if is_step_first else 10
    cluster = case.create_cluster(replica_count=1)
    cluster.start_nodes(*cluster.nodes, environment=set_clock_offset(cluster.root, initial_offset))
    assert cluster.wait_until_healthy()
    administrator = cluster.connect_client()
    administrator.apply_definitions(SCHEMA)
    cluster.run_command("credentials", "issue", "--role", "dispatcher").check_returncode()
    dispatcher = cluster.connect_client(2, role="dispatcher")
    dispatcher.execute_sql("SELECT 1", timeout=5)
    time.sleep(1)
    isolated_node = (0, 0) if is_step_first else (2, 0)
    cluster.cut_links([isolated_node], [node for node in cluster.nodes if node != isolated_node])
    if is_step_first:
        set_clock_offset(cluster.root, 0)
        time.sleep(8)
    administrator.apply_definitions("REVOKE ARM ON flow FROM dispatcher")
    time.sleep(3)
    dispatcher.execute_sql("CALL disarm_rule('overload')", timeout=2)
    set_clock_offset(cluster.root, 0)
    if is_restart:
        cluster.kill_nodes((2, 0))
        cluster.start_nodes(
            (2, 0),
            environment=set_clock_offset(cluster.get_data_directory((2, 0)).parent, 0 if case.is_control else -60),
        )
    time.sleep(3)
    cluster.repair_links()
    time.sleep(5)
    with cluster.connect_client() as client:
        print(client.execute_sql("SELECT site, is_armed FROM firmdb_rules WHERE site < 2", timeout=5).rows)
        client.execute_sql("INSERT INTO feeder VALUES (0, 0)", timeout=5)
        client.publish_readings("flow", [(0, datetime.now(UTC) - timedelta(milliseconds=10), 1000.0)])
        time.sleep(1)
        rows = client.execute_sql("SELECT trip_count FROM feeder WHERE site = 0", timeout=5).rows
    expect_equal("trips at site 0", rows[0][0], 1)


run_case(check_arming)

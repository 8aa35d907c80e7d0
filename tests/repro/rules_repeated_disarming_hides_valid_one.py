"""A disarming that was acknowledged before a REVOKE spreads, also if its role repeats the call afterwards.

Trigger:  site 2 is cut off, and a role with ARM disarms a rule there. ARM is revoked at site 0. The role repeats the
          call at site 2, since the first answer listed skipped sites. The links are repaired.
Expected: the first call disarms the rule at every site.
Got:      the rule stays armed at the other sites, and trips the line.
Control:  the call is not repeated.
"""

import time
from datetime import UTC, datetime
from typing import Any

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
    cluster = case.start_cluster(replica_count=1)
    administrator = cluster.connect_client()
    administrator.apply_definitions(SCHEMA)
    cluster.run_command("credentials", "issue", "--role", "dispatcher").check_returncode()
    dispatcher = cluster.connect_client(2, role="dispatcher")
    dispatcher.execute_sql("SELECT 1", timeout=5)
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    dispatcher.execute_sql("CALL disarm_rule('overload')", timeout=2)
    administrator.apply_definitions("REVOKE ARM ON flow FROM dispatcher")
    time.sleep(1.5)
    if not case.is_control:
        dispatcher.execute_sql("CALL disarm_rule('overload')", timeout=2)
    cluster.repair_links()
    time.sleep(5)
    expect_equal("trips of the disarmed rule at site 0", count_trips_after_overload(administrator), 0)


run_case(check_arming)

"""A second loss of a right makes the sites adopt a change that they had rejected, which undoes a valid disarming.

Trigger:  a rule is disarmed everywhere. Site 2 is cut off, ARM on its table is revoked, and the role arms the rule at
          site 2. After the repair, site 0 rejects that. The administrator then drops the role, which still had ARM on
          another table. With `revoke`, it revokes that ARM instead.
Expected: the rule stays disarmed at site 0.
Got:      site 0 arms the rule, and it trips the line.
Control:  the administrator creates an unrelated role instead.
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
    administrator.execute_sql("CALL disarm_rule('overload')", timeout=5)
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    administrator.apply_definitions("REVOKE ARM ON flow FROM dispatcher")
    time.sleep(1.5)
    dispatcher.execute_sql("CALL arm_rule('overload')", timeout=2)
    cluster.repair_links()
    time.sleep(4)
    assert administrator.execute_sql("SELECT is_armed FROM firmdb_rules WHERE site = 0").rows == [(False,)]
    script = "REVOKE ARM ON feeder FROM dispatcher" if "revoke" in case.arguments else "DROP ROLE dispatcher"
    administrator.apply_definitions("CREATE ROLE unrelated" if case.is_control else script)
    time.sleep(2)
    expect_equal("trips of the disarmed rule at site 0", count_trips_after_overload(administrator), 0)


run_case(check_arming)

"""A site that knows a REVOKE does not honor the revoked privilege.

Trigger: site 2 is cut off. ARM is revoked, and the role then disarms a rule at site 2. The links are repaired.
Expected: the rule stays armed at site 0, which applied the REVOKE before the call.
Got: the disarming spreads to every site.
Control: site 2 is not cut off, so it denies the call.
"""

import contextlib
import time

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int PRIMARY KEY, at timestamptz, mw float8)
    WITH (site_column = site, time_column = at, valid_for = '1s');
CREATE PROCEDURE trip_line() LANGUAGE plpgsql AS $$ BEGIN END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 900 DO ALSO SELECT trigger_transaction(trip_line());
CREATE ROLE dispatcher; GRANT ARM ON flow TO dispatcher"""


def check_arming(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    administrator = cluster.connect_client()
    administrator.apply_definitions(SCHEMA)
    cluster.run_command("credentials", "issue", "--role", "dispatcher").check_returncode()
    dispatcher = cluster.connect_client(2, role="dispatcher")
    dispatcher.execute_sql("SELECT 1")
    if not case.is_control:
        cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    administrator.apply_definitions("REVOKE ARM ON flow FROM dispatcher")
    time.sleep(1)
    with contextlib.suppress(case.firmdb.PermissionDeniedError):
        dispatcher.execute_sql("CALL disarm_rule('overload')")
    cluster.repair_links()
    time.sleep(5)
    rows = administrator.execute_sql("SELECT is_armed FROM firmdb_rules WHERE site = 0").rows
    expect_equal("is_armed at site 0", rows, [(True,)])


run_case(check_arming)

"""A disarming from before a REVOKE stands, also after a site returns that missed both the GRANT and the REVOKE.

Trigger: site 2 is cut off. A crew's role is granted ARM, disarms a rule at site 0, and loses the grant again.
The links are repaired. With the argument `pause`, site 2 is stopped with SIGSTOP instead. With `drop`, the role
is created and dropped.
Expected: the rule stays disarmed, and an overload trips nothing.
Got: site 2 compiles only the newest catalog, concludes that the role never had the right, and arms the rule at
every site. The line trips.
Control: the grant is not revoked.
"""

import signal
import time
import warnings
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int PRIMARY KEY, at timestamptz, mw float8)
    WITH (site_column = site, time_column = at, valid_for = '1s');
CREATE TABLE breaker (site int PRIMARY KEY, is_open boolean) WITH (site_column = site);
CREATE PROCEDURE trip_line() LANGUAGE plpgsql AS $$ BEGIN UPDATE breaker SET is_open = true WHERE site = 0; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 900 DO ALSO SELECT trigger_transaction(trip_line());
"""


def check_arming(case: Case) -> None:
    warnings.simplefilter("ignore", RuntimeWarning)
    is_paused, is_dropped = "pause" in case.arguments, "drop" in case.arguments
    # One replica rules out an election, after which a site accepts every earlier change.
    cluster = case.start_cluster(replica_count=3 if "replicated" in case.arguments else 1)
    administrator = cluster.connect_client()
    administrator.apply_definitions(SCHEMA + ("" if is_dropped else "CREATE ROLE crew;"))
    administrator.execute_sql("INSERT INTO breaker VALUES (0, false)")
    cluster.run_command("credentials", "issue", "--role", "crew").check_returncode()
    time.sleep(0.5)
    if is_paused:
        cluster.signal_nodes(signal.SIGSTOP, *cluster.get_site_nodes(2))
    else:
        cluster.cut_links(cluster.get_site_nodes(2), cluster.get_site_nodes(0) + cluster.get_site_nodes(1))
    time.sleep(0.5)
    administrator.apply_definitions("CREATE ROLE crew;" * is_dropped + "GRANT ARM ON flow TO crew")
    time.sleep(0.5)
    cluster.connect_client(role="crew").execute_sql("CALL disarm_rule('overload')")
    time.sleep(1)
    if not case.is_control:
        administrator.apply_definitions("DROP ROLE crew" if is_dropped else "REVOKE ARM ON flow FROM crew")
    time.sleep(1)
    query = "SELECT site, is_armed, role_name, origin_site FROM firmdb_rule_arming WHERE site IN (0, 1) ORDER BY site"
    disarmed_rows = [(0, False, "crew", 0), (1, False, "crew", 0)]
    assert administrator.execute_sql(query).rows == disarmed_rows
    if is_paused:
        cluster.signal_nodes(signal.SIGCONT, *cluster.get_site_nodes(2))
    else:
        cluster.repair_links()
    time.sleep(4)
    administrator.publish_readings("flow", [(0, datetime.now(UTC), 1000.0)])
    time.sleep(0.5)
    expect_equal(
        "arming and breaker after the repair",
        (administrator.execute_sql(query).rows, administrator.execute_sql("SELECT is_open FROM breaker").rows),
        (disarmed_rows, [(False,)]),
    )


run_case(check_arming)

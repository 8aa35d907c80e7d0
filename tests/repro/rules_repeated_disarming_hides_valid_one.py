"""A disarming that was acknowledged before a REVOKE spreads, also if its role repeats the call afterwards.

Trigger:  site 2 is cut off, and a role with ARM disarms a rule there. ARM is revoked at site 0. The role repeats the
          call at site 2, since the first answer listed skipped sites. The links are repaired.
Expected: the first call disarms the rule at every site.
Got:      the rule stays armed at the other sites, and trips the line.
Control:  the call is not repeated.
"""

import time

from checkers.revoked_arming import connect_administrator_and_dispatcher, count_trips_after_overload
from harness import Case, expect_equal, run_case


def check_arming(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    administrator, dispatcher = connect_administrator_and_dispatcher(cluster)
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

"""A disarming that was acknowledged before a REVOKE spreads, also if its site's clock was ahead.

Trigger:  site 2 is cut off, and its clock is an hour ahead. A role with ARM disarms a rule there.
          ARM is revoked 2 s later. The clock is then corrected, and the links are repaired.
Expected: the rule is disarmed at every site.
Got:      the other sites reject the change permanently, and the rule trips the line.
Control:  ARM is not revoked.
"""

import time

from checkers.clock_offset import set_clock_offset
from checkers.revoked_arming import connect_administrator_and_dispatcher, count_trips_after_overload
from harness import Case, expect_equal, run_case


def check_arming(case: Case) -> None:
    cluster = case.create_cluster(replica_count=1)
    cluster.start_nodes((0, 0), (1, 0))
    cluster.start_nodes((2, 0), environment=set_clock_offset(cluster.root, 0))
    assert cluster.wait_until_healthy()
    administrator, dispatcher = connect_administrator_and_dispatcher(cluster)
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    set_clock_offset(cluster.root, 3600)
    time.sleep(4)
    dispatcher.execute_sql("CALL disarm_rule('overload')", timeout=2)
    time.sleep(2)
    if not case.is_control:
        administrator.apply_definitions("REVOKE ARM ON flow FROM dispatcher")
    set_clock_offset(cluster.root, 0)
    time.sleep(2)
    cluster.repair_links()
    time.sleep(6)
    expect_equal("trips of the disarmed rule at site 0", count_trips_after_overload(administrator), 0)


run_case(check_arming)

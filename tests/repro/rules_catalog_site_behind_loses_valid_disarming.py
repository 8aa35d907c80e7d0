"""A disarming that was acknowledged before a REVOKE is lost if site 0 has started with its clock behind.

Trigger:  site 0 restarts with its clock 10 s behind. Site 2 is cut off, and a role with ARM disarms a rule there.
          ARM is revoked 2 s later. Site 0's clock is then corrected, and the links are repaired.
Expected: the rule is disarmed at every site.
Got:      the other sites reject the change permanently, and the rule trips the line.
Control:  site 0's clock is correct.
"""

import time

from checkers.clock_offset import set_clock_offset
from checkers.revoked_arming import connect_administrator_and_dispatcher, count_trips_after_overload
from harness import Case, expect_equal, run_case


def check_arming(case: Case) -> None:
    cluster = case.create_cluster(replica_count=1)
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    administrator, dispatcher = connect_administrator_and_dispatcher(cluster)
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

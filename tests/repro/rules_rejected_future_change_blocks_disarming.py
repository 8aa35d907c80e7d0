"""An administrator's disarming reaches every site, also one that keeps a rejected change with a future date.

Trigger:  site 2 is cut off, and its clock is an hour ahead. A role with ARM arms a rule there, and ARM is then revoked.
          The clock is corrected, and the links are repaired. 6 s later an administrator disarms the rule at site 0.
Expected: the rule is disarmed at site 2.
Got:      it stays armed there and trips the line, because the change that site 0 has rejected has the later date.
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
    dispatcher.execute_sql("CALL arm_rule('overload')", timeout=2)
    time.sleep(2)
    if not case.is_control:
        administrator.apply_definitions("REVOKE ARM ON flow FROM dispatcher")
    set_clock_offset(cluster.root, 0)
    time.sleep(2)
    cluster.repair_links()
    time.sleep(6)
    print(administrator.execute_sql("CALL disarm_rule('overload')", timeout=2))
    time.sleep(2)
    expect_equal("trips of the disarmed rule at site 2", count_trips_after_overload(cluster.connect_client(2), 2), 0)


run_case(check_arming)

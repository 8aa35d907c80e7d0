"""The sites reject a revoked role's change, also if some earlier arming change has a future date.

Trigger:  while the clock of site 2 is an hour ahead, an administrator arms another rule there. The clock is corrected.
          Later site 2 is cut off, ARM is revoked, and the role disarms a rule there. The links are repaired.
Expected: the rule stays armed at site 0, and trips the line.
Got:      the disarming spreads, because the REVOKE takes effect only after the future date.
Control:  the clock stays correct.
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
    administrator.apply_definitions(
        "CREATE RULE other AS ON UPDATE TO flow WHERE NEW.mw < 0 DO ALSO SELECT trigger_transaction(trip_line(1))"
    )
    set_clock_offset(cluster.root, 0 if case.is_control else 3600)
    time.sleep(4)
    cluster.connect_client(2).execute_sql("CALL arm_rule('other')", timeout=2)
    set_clock_offset(cluster.root, 0)
    time.sleep(4)
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    administrator.apply_definitions("REVOKE ARM ON flow FROM dispatcher")
    time.sleep(1.5)
    dispatcher.execute_sql("CALL disarm_rule('overload')", timeout=2)
    cluster.repair_links()
    time.sleep(5)
    expect_equal("trips at site 0", count_trips_after_overload(administrator), 1)


run_case(check_arming)

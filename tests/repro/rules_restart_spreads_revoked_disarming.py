"""A disarming that a role makes after its REVOKE does not spread, also if its site restarts with a corrected clock.

Trigger:  site 2 is cut off, and its clock is an hour ahead. ARM is revoked, and 3 s later the role disarms a rule at
          site 2. That site restarts with a corrected clock, and the links are repaired.
          `valid`: the disarming precedes the REVOKE, and must spread.
Expected: the rule stays armed at the other sites, and trips the line.
Got:      they adopt the disarming.
Control:  the clock is corrected without a restart.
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
    is_valid = "valid" in case.arguments
    steps = [
        lambda: administrator.apply_definitions("REVOKE ARM ON flow FROM dispatcher"),
        lambda: dispatcher.execute_sql("CALL disarm_rule('overload')", timeout=2),
    ]
    for step in reversed(steps) if is_valid else steps:
        step()
        time.sleep(3)
    if not case.is_control:
        cluster.kill_nodes((2, 0))
        time.sleep(3)
    environment = set_clock_offset(cluster.root, 0)
    if not case.is_control:
        cluster.start_nodes((2, 0), environment=environment)
    time.sleep(3)
    cluster.repair_links()
    time.sleep(6)
    expect_equal("trips at site 0", count_trips_after_overload(administrator), 0 if is_valid else 1)


run_case(check_arming)

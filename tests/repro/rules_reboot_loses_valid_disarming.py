"""An authorized disarming stays at its cut-off site if a fast clock dated it after a REVOKE, and that site reboots.

Trigger:  the clock of site 2 steps an hour ahead while that site is cut off, and a role disarms a rule there. The site
          goes down, ARM is revoked, and the site returns after a reboot. Then its clock and the links are repaired.
Expected: the other sites adopt the disarming, which preceded the REVOKE.
Got:      they reject it, and trip the line. Nothing shows the site how long it was down.
Control:  the site restarts without a reboot.
"""

import time

from checkers.clock_offset import set_clock_offset
from checkers.reboot import replace_boot_id
from checkers.revoked_arming import connect_administrator_and_dispatcher, count_trips_after_overload
from harness import Case, expect_equal, run_case


def check_disarming(case: Case) -> None:
    change_boot_id = replace_boot_id()
    cluster = case.create_cluster(replica_count=1)
    environment = set_clock_offset(cluster.root, 0)
    cluster.start_nodes((0, 0), (1, 0))
    cluster.start_nodes((2, 0), environment=environment)
    assert cluster.wait_until_healthy()
    administrator, dispatcher = connect_administrator_and_dispatcher(cluster)
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    set_clock_offset(cluster.root, 3600)
    time.sleep(4)
    dispatcher.execute_sql("CALL disarm_rule('overload')", timeout=2)
    cluster.kill_nodes((2, 0))
    time.sleep(5)
    administrator.apply_definitions("REVOKE ARM ON flow FROM dispatcher")
    time.sleep(5)
    if not case.is_control:
        change_boot_id()
    cluster.start_nodes((2, 0), environment=environment)
    time.sleep(3)
    set_clock_offset(cluster.root, 0)
    time.sleep(3)
    cluster.repair_links()
    time.sleep(6)
    expect_equal("trips at site 0", count_trips_after_overload(administrator), 0)


run_case(check_disarming)

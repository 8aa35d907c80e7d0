"""A second loss of a right makes the sites adopt a change that they had rejected, which undoes a valid disarming.

Trigger:  a rule is disarmed everywhere. Site 2 is cut off, ARM on its table is revoked, and the role arms the rule at
          site 2. After the repair, site 0 rejects that. The administrator then drops the role, which still had ARM on
          another table. With `revoke`, it revokes that ARM instead.
Expected: the rule stays disarmed at site 0.
Got:      site 0 arms the rule, and it trips the line.
Control:  the administrator creates an unrelated role instead.
"""

import time

from checkers.revoked_arming import connect_administrator_and_dispatcher, count_trips_after_overload
from harness import Case, expect_equal, run_case


def check_arming(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    administrator, dispatcher = connect_administrator_and_dispatcher(cluster)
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

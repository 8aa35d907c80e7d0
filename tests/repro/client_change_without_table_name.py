"""Change.table is empty only if the table has been dropped.

Trigger: an actuator starts before its role is created, gets PermissionDeniedError, and subscribes again with
the same client and a start_sequence once the role and its grant exist.
Expected: changes of the table "command".
Got: they have the table "", so an actuator that selects by table skips them.
Control: no attempt precedes CREATE ROLE.
"""

import contextlib
import time

from harness import expect_equal, run_case


def check_table_names(case):
    cluster = case.start_cluster(site_count=1, replica_count=1)
    administrator = cluster.connect_client()
    administrator.apply_definitions(
        "CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    administrator.execute_sql("INSERT INTO command VALUES (0, 1)")
    names = []
    for role in (f"bay{index}" for index in range(10)):
        cluster.run_command("credentials", "issue", "--role", role).check_returncode()
        actuator = cluster.connect_client(role=role)
        if not case.is_control:
            with contextlib.suppress(case.firmdb.PermissionDeniedError):
                actuator.follow_changes(start_sequence=0)
        administrator.apply_definitions(f"CREATE ROLE {role}; GRANT SELECT ON command TO {role};")
        time.sleep(0.3)
        with actuator.follow_changes(start_sequence=0, raise_on_silence=False) as changes:
            names.append(changes.read_record(5).table)
    expect_equal("table of the first change, for ten actuators", names, 10 * ["command"])


run_case(check_table_names)

"""A cursor skips the commands of a table that was replaced two drops ago, without a gap.

The role has outlived 256 dropped tables. Its list of dropped objects evicts the smallest id, not the earliest drop,
so the next drop after the migration evicts the long-lived command table. Control: the role has outlived 100.
"""

import time

from harness import Case, expect_equal, run_case

TABLE = """CREATE TABLE {0} (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
GRANT SELECT ON {0} TO actuator;"""


def check_cursor(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    admin = cluster.connect_client()
    admin.apply_definitions("CREATE ROLE actuator;" + TABLE.format("command") + TABLE.format("schedule"))
    replace_schedule = "DROP TABLE schedule;" + TABLE.format("schedule")
    for _ in range(100 if case.is_control else 256):
        admin.apply_definitions(replace_schedule)
    cluster.run_command("credentials", "issue", "--role", "actuator").check_returncode()
    actuator = cluster.connect_client(role="actuator")
    actuator.follow_changes(cursor="bay").close()

    admin.execute_sql("INSERT INTO command VALUES (0, 1)")
    admin.apply_definitions("DROP TABLE command;" + TABLE.format("command"))
    admin.apply_definitions(replace_schedule)
    admin.execute_sql("INSERT INTO command VALUES (0, 2)")
    time.sleep(0.5)

    rows = []
    with actuator.follow_changes(cursor="bay", raise_on_silence=False) as stream:
        try:
            while record := stream.read_record(1):
                rows.append(record.row)
        except case.firmdb.StreamGapError:
            return
    expect_equal("delivered commands, without a gap", rows, [(0, 1), (0, 2)])


run_case(check_cursor)

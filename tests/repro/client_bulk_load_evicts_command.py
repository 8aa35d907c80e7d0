"""A bulk load of another table does not evict a command that a cursor has not acknowledged.

Trigger:  an actuator is down while a command commits, 40 MB are written to another table, and the leader fails.
Expected: the actuator receives the command. Its role reads only `command`, so there is no gap. With the argument
          `admin` it reads both tables, and the gap has only changes of the other one.
Got:      a gap, and no command.
Control:  no bulk load.
"""

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE archive (site int, id int, body text, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE ROLE actuator; GRANT SELECT ON command TO actuator;
"""
LOAD = """DO $$ BEGIN FOR i IN 1..100 LOOP INSERT INTO archive VALUES (0, i, repeat('x', 1000))
    ON CONFLICT (site, id) DO UPDATE SET body = excluded.body; END LOOP; END $$"""


def check_command(case: Case) -> None:
    role = "admin" if "admin" in case.arguments else "actuator"
    cluster = case.start_cluster(site_count=1, replica_count=3)
    admin = cluster.connect_client()
    admin.apply_definitions(SCHEMA)
    cluster.run_command("credentials", "issue", "--role", "actuator").check_returncode()
    actuator = cluster.connect_client(role=role)
    actuator.follow_changes(cursor="bay").close()
    admin.execute_sql("INSERT INTO command VALUES (0, 17)", timeout=5)
    for _ in range(0 if case.is_control else 400):
        admin.execute_sql(LOAD, timeout=5)
    cluster.kill_nodes(cluster.find_leader(0))

    with actuator.follow_changes(cursor="bay", raise_on_silence=False) as stream:
        try:
            first = stream.read_record(5).row
        except case.firmdb.StreamGapError as gap:
            first = gap
        expect_equal("the first record", first, (0, 17))
        if role == "actuator":
            expect_equal("the next record", stream.read_record(0.5), None)


run_case(check_command)

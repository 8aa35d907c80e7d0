"""An actuator with a cursor misses no command without being told.

Trigger:  a command commits while its actuator is down. The cluster is backed up and restored, and
          the actuator follows its cursor again.
Expected: it receives the command, a gap or an error.
Got:      the backup has no cursors, so a new one starts at the end of the stream.
Control:  the cluster restarts instead.
"""

from harness import Case, expect_equal, run_case


def check_cursor(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    with cluster.connect_client() as client:
        client.apply_definitions(
            "CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
        )
        with client.follow_changes(cursor="bay", raise_on_silence=False):
            pass
        client.execute_sql("INSERT INTO command VALUES (0, 1)", timeout=10)
    backup_file = str(case.root / "grid.backup")
    cluster.run_command("backup", backup_file).check_returncode()
    cluster.close()

    if case.is_control:
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_until_healthy()
    else:
        cluster = case.start_cluster(site_count=1, replica_count=1)
        cluster.run_command("restore", backup_file).check_returncode()
    client = cluster.connect_client()
    try:
        with client.follow_changes(cursor="bay", raise_on_silence=False) as changes:
            client.execute_sql("INSERT INTO command VALUES (0, 2)", timeout=10)
            expect_equal("the first command", changes.read_record(20).row, (0, 1))
    except (case.firmdb.StreamGapError, case.firmdb.InvalidRequestError) as error:
        return f"the actuator was told: {error}"
    return "the actuator received the command"


run_case(check_cursor)

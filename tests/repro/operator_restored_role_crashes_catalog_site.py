"""After a restore, ordinary DDL crashes the leader of site 0, if a role once had a privilege on a dropped table.

The role's definition lists the dropped table's id, which is a future id in the restored cluster.
Control: the privilege is revoked before the table is dropped.
"""

import time

from harness import Case, PromiseBroken, run_case

TABLE = "CREATE TABLE {} (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);"


def check_definitions(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions("CREATE ROLE actuator;" + TABLE.format("command"))
    client.apply_definitions(TABLE.format("trial") + "GRANT SELECT ON command, trial TO actuator")
    if case.is_control:
        client.apply_definitions("REVOKE SELECT ON trial FROM actuator")
    client.apply_definitions("DROP TABLE trial")
    backup_file = str(case.root / "grid.backup")
    cluster.run_command("backup", backup_file).check_returncode()
    client.close()
    cluster.close()

    cluster = case.start_cluster(site_count=1, replica_count=3)
    cluster.run_command("restore", backup_file).check_returncode()
    client = cluster.connect_client()
    for number in range(3):
        try:
            client.apply_definitions(TABLE.format(f"new_{number}"))
        except case.firmdb.Error as error:
            time.sleep(1)
            raise PromiseBroken(f"CREATE TABLE: {error}; exit codes: {cluster.get_exited_nodes()}") from None
    if exited_nodes := cluster.get_exited_nodes():
        raise PromiseBroken(f"exit codes: {exited_nodes}")


run_case(check_definitions)

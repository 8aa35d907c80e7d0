"""A backup restores, also if its tables, procedures and roles are near their limit of 2 MiB.

Trigger:  200 tables and 30 roles with GRANT ALL on each table. The user's DDL has 31 KiB, and the
          stored text of the roles 1.3 MiB.
Expected: the backup restores with its rows and grants.
Got:      `firmdb backup` exits with 0, and every `firmdb restore` fails: it sends all procedures and
          roles (and likewise all tables) as one request, whose limit is 1 MiB.
Control:  10 roles.
"""

from harness import Case, PromiseBroken, expect_equal, run_case


def check_restore(case: Case) -> str:
    tables = [f"feeder_state_{index}" for index in range(200)]
    roles = [f"operator_{index}" for index in range(10 if case.is_control else 30)]
    source = case.start_cluster(site_count=1)
    client = source.connect_client(request_timeout=30)
    client.apply_definitions(
        "".join(
            f"CREATE TABLE {table} (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);"
            for table in tables
        )
        + "".join(f"CREATE ROLE {role};" for role in roles)
        + f"GRANT ALL ON {', '.join(tables)} TO {', '.join(roles)};"
    )
    client.execute_sql("INSERT INTO feeder_state_0 VALUES (0, 1)", timeout=10)
    backup_file = str(case.root / "grid.backup")
    source.run_command("backup", backup_file).check_returncode()
    source.close()

    target = case.start_cluster(site_count=1)
    restore = target.run_command("restore", backup_file)
    if restore.returncode != 0:
        raise PromiseBroken(f"a successful backup does not restore: {restore.stderr.strip()}")
    target.run_command("credentials", "issue", "--role", roles[-1]).check_returncode()
    rows = target.connect_client(role=roles[-1]).execute_sql("SELECT * FROM feeder_state_0", timeout=10).rows
    expect_equal("restored rows", rows, [(0, 1)])
    return "the backup restored"


run_case(check_restore)

"""A backup has all durable rows and needs every site; if it fails, an existing file is unchanged.

Trigger:  site 0 loses its disks and its nodes restart with empty directories. The documented remedy is to
          restore a backup, but the periodic `firmdb backup` runs first, to the same file.
Expected: it fails, because the other sites ignore this site 0 and hold tables, and the file is unchanged.
Got:      it exits with 0 and replaces the good backup by one with no definition and no row.
Control:  site 0 restarts with its disks.
"""

import shutil

from harness import Case, expect_equal, run_case, wait_until

ROWS = [(0, 10), (1, 11), (2, 12)]


def check_backup(case: Case) -> str:
    source = case.start_cluster()
    client = source.connect_client()
    client.apply_definitions("CREATE TABLE account (site int PRIMARY KEY, balance int) WITH (site_column = site)")
    client.execute_sql(f"INSERT INTO account VALUES {', '.join(map(str, ROWS))}", timeout=5)
    backup_file = str(case.root / "grid.backup")
    source.run_command("backup", backup_file).check_returncode()

    source.kill_nodes(*source.get_site_nodes(0))
    for node in [] if case.is_control else source.get_site_nodes(0):
        shutil.rmtree(source.get_data_directory(node))
    source.start_nodes(*source.get_site_nodes(0))
    source.wait_until_healthy()
    wait_until(lambda: case.is_control or "is ignored" in source.run_command("status").stdout, 5)
    backup = source.run_command("backup", backup_file)
    source.close()

    target = case.start_cluster()
    target.run_command("restore", backup_file).check_returncode()
    output = target.run_command("sql", "--csv", "-c", "SELECT * FROM account").stdout
    expect_equal(
        f"rows after a backup with exit code {backup.returncode} ({backup.stdout.strip()})",
        output.split()[1:],
        [f"{site},{balance}" for site, balance in ROWS],
    )
    return "the file still has every row"


run_case(check_backup)

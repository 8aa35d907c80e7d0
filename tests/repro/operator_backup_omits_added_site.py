"""A backup has all durable rows, needs every site, and has each transaction wholly or not at all.

Trigger:  a fourth site is added to a running cluster, but the backup job's copy of the cluster file still
          has three. A transaction moves 40 units from site 0 to the new site.
Expected: the backup fails, since every node knows four sites, or it has the rows of all four.
Got:      it exits with 0 and has the debit without the credit. It restores into four sites without a warning.
Control:  the backup job has the current cluster file.
"""

import os

from harness import Case, expect_equal, run_case, wait_until


def check_backup(case: Case) -> str:
    source = case.create_cluster(site_count=4)
    new_text = source.file.read_text()
    old_text = new_text[: new_text.rindex("[[sites]]")] + new_text[new_text.index("[process]") :]
    source.file.write_text(old_text)
    old_nodes = [node for node in source.nodes if node[0] < 3]
    source.start_nodes(*old_nodes)
    wait_until(lambda: list(source.get_roles().values()).count("follower") == 6, 30)
    source.connect_client().apply_definitions(
        "CREATE TABLE account (site int, balance int, PRIMARY KEY (site)) WITH (site_column = site)"
    )

    temporary_file = source.root / "new.toml"
    temporary_file.write_text(new_text)
    os.replace(temporary_file, source.file)
    source.start_nodes(*source.get_site_nodes(3))
    wait_until(lambda: all("config_reloaded" in source.read_log(node) for node in old_nodes), 10)
    source.wait_until_healthy()
    client = source.connect_client()
    client.execute_sql("INSERT INTO account VALUES (0, 100), (3, 0)", timeout=10)
    client.execute_sql(
        "DO $$ BEGIN UPDATE account SET balance = balance - 40 WHERE site = 0; "
        "UPDATE account SET balance = balance + 40 WHERE site = 3; END $$",
        timeout=10,
    )

    source.file = source.root / "backup-job.toml"
    source.file.write_text(new_text if case.is_control else old_text)
    backup_file = str(case.root / "grid.backup")
    backup = source.run_command("backup", backup_file)
    if backup.returncode != 0 and not case.is_control:
        return f"the backup failed: {backup.stderr.strip()}"
    backup.check_returncode()
    source.close()

    target = case.start_cluster(site_count=4)
    target.run_command("restore", backup_file).check_returncode()
    expect_equal("restored accounts", sorted(target.connect_client().scan_table("account")), [(0, 60), (3, 40)])
    return "the backup has all four sites"


run_case(check_backup)

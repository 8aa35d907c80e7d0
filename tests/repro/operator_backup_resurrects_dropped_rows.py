"""A backup has all durable rows at one timestamp, with every change acknowledged before it started.

Trigger:  site 2 is cut from the other sites, while clients reach all sites. A table is dropped and
          created again with the same name, which is how one empties it. Then `firmdb backup` runs.
Expected: the backup fails, or it restores to the empty table that the cluster has.
Got:      it exits with 0, and the restored table has site 2's rows of the dropped table.
Control:  no link is cut.
"""

import warnings

from harness import Case, expect_equal, run_case, wait_until

TABLE = "CREATE TABLE command (site int, id int, action text, PRIMARY KEY (site, id)) WITH (site_column = site);"


def check_backup(case: Case) -> str:
    warnings.simplefilter("ignore")
    source = case.start_cluster()
    client = source.connect_client()
    client.apply_definitions(TABLE)
    client.execute_sql("INSERT INTO command VALUES (0, 1, 'open'), (1, 1, 'open'), (2, 1, 'open')", timeout=5)
    if not case.is_control:
        source.cut_links(source.get_site_nodes(2), source.get_site_nodes(0) + source.get_site_nodes(1))
    client.apply_definitions("DROP TABLE command;" + TABLE)
    backup_file = str(case.root / "grid.backup")
    backup = source.run_command("backup", backup_file)
    if backup.returncode != 0 and not case.is_control:
        return f"the backup failed: {backup.stderr.strip()}"
    backup.check_returncode()
    source.repair_links()
    if not wait_until(lambda: not list(client.scan_table("command")), 10):
        raise RuntimeError("the source's table is not empty")
    source.close()

    target = case.start_cluster()
    target.run_command("restore", backup_file).check_returncode()
    expect_equal("restored rows of the new, empty table", list(target.connect_client().scan_table("command")), [])
    return "the restored table is empty"


run_case(check_backup)

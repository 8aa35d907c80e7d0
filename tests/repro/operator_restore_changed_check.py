"""A backup of the previous release restores into a new cluster.

Needs $FIRMDB_OLD_BUILD, a build of commit 5550092.
Trigger:  the table has CHECK (load_mw < rating_mw * 1.1), and one committed row is at the bound: 110 and 100.
          The old build's binary arithmetic accepted it, and the new decimal arithmetic does not.
Expected: the restore brings back every committed row, as an upgrade of the data directories does.
Got:      every restore fails with a CHECK violation, and leaves no procedure, rule or role.
Control:  that row has 109.
"""

import os
from pathlib import Path

from harness import Case, PromiseBroken, expect_equal, run_case

SCHEMA = """CREATE TABLE line (site int, id int, rating_mw int, load_mw int CHECK (load_mw < rating_mw * 1.1),
    PRIMARY KEY (site, id)) WITH (site_column = site)"""


def check_restore(case: Case) -> str:
    rows = [(0, 1, 100, 50), (0, 2, 100, 109 if case.is_control else 110)]
    source = case.create_cluster(site_count=1)
    source.build = Path(os.environ["FIRMDB_OLD_BUILD"])
    source.start_nodes(*source.nodes)
    source.wait_until_healthy()
    source.run_command("sql", "-c", SCHEMA, "-c", f"INSERT INTO line VALUES {rows[0]}, {rows[1]}").check_returncode()
    backup_file = str(case.root / "grid.backup")
    source.run_command("backup", backup_file).check_returncode()
    source.close()

    target = case.start_cluster(site_count=1)
    restore = target.run_command("restore", backup_file)
    if restore.returncode != 0:
        raise PromiseBroken(f"a successful backup does not restore: {restore.stderr.strip()}")
    expect_equal("restored rows", list(target.connect_client().scan_table("line")), rows)
    return "the backup restored"


run_case(check_restore)

"""A text with NUL that an earlier release committed makes every backup unrestorable.

Needs $FIRMDB_OLD_BUILD, a build of commit 5550092, because the current one rejects such a parameter.
Trigger:  the earlier release commits the parameter "north\\0\\0", as from a NUL-padded device field. The cluster is
          upgraded and backed up. With the argument `old_backup`, the earlier release writes the backup.
Expected: the restore loads the row, with a warning at most, like other rows that an INSERT would reject.
Got:      the backup succeeds without a warning, and its restore fails with `data_error`.
Control:  the text has no NUL.
"""

import os
import subprocess
import sys
from pathlib import Path

from harness import Case, PromiseBroken, expect_equal, run_case

OLD_CLIENT = """
import sys, firmdb
client = firmdb.Client(sys.argv[1], site=0)
client.apply_definitions("CREATE TABLE asset (site int PRIMARY KEY, name text) WITH (site_column = site)")
client.execute_sql("INSERT INTO asset VALUES (0, $1)", ["north" + chr(0) * int(sys.argv[2])], timeout=10)
"""


def check_restore(case: Case) -> None:
    backup_file = str(case.root / "grid.backup")
    cluster = case.create_cluster(site_count=1, replica_count=1)
    cluster.build = Path(os.environ["FIRMDB_OLD_BUILD"])
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    command = [sys.executable, "-c", OLD_CLIENT, str(cluster.file), "0" if case.is_control else "2"]
    subprocess.run(command, env={**os.environ, "PYTHONPATH": str(cluster.build / "python")}, check=True)
    if "old_backup" not in case.arguments:
        cluster.kill_nodes(*cluster.nodes)
        cluster.build = case.build
        cluster.start_nodes(*cluster.nodes)
        assert cluster.wait_until_healthy()
    cluster.run_command("backup", backup_file).check_returncode()
    cluster.close()

    target = case.start_cluster(site_count=1, replica_count=1)
    restore = target.run_command("restore", backup_file)
    if restore.returncode != 0:
        raise PromiseBroken(restore.stderr.strip())
    expect_equal("rows", target.connect_client().execute_sql("SELECT site FROM asset", timeout=10).rows, [(0,)])


run_case(check_restore)

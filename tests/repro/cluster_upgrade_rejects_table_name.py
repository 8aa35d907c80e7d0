"""docs/promises.md: an upgrade keeps every commit. It needs $FIRMDB_PREVIOUS_BUILD, a build of 974354f.

Trigger:  under the previous release, an application has a table `firmdb_failed_actions`, which this release defines
          itself. The operator follows docs/operations.md, Upgrading: a backup, a full stop, and the new program.
Expected: the cluster starts, or the backup can be restored. The changelog names no such precondition.
Got:      the node exits, and the restore fails.
Control:  the table is `failed_actions`.
"""

import os
import signal
from pathlib import Path

from checkers.cluster_support import ShardedCluster
from harness import Case, PromiseBroken, run_case, wait_until

SETTINGS = "[process]\npin_leaders = false\n"


def check_upgrade(case: Case) -> str:
    old_program = Path(os.environ["FIRMDB_PREVIOUS_BUILD"]) / "bin/firmdb"
    table = "failed_actions" if case.is_control else "firmdb_failed_actions"
    cluster = ShardedCluster(case, [1], [1], SETTINGS)
    cluster.file.write_text(f'name = "repro"\n[[sites]]\nreplicas = [":7400"]\n{SETTINGS}')
    cluster.start_nodes("0.0", program=old_program)
    for statement in (
        f"CREATE TABLE {table} (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)",
        f"INSERT INTO {table} VALUES (0, 1)",
    ):
        cluster.run_command("sql", "-c", statement, program=old_program).check_returncode()
    backup_file = cluster.root / "grid.backup"
    cluster.run_command("backup", backup_file, program=old_program).check_returncode()
    cluster.kill_nodes("0.0", signal_number=signal.SIGTERM)

    cluster.start_nodes("0.0")
    if wait_until(cluster.is_ready, 10):
        return "the node has started"
    last_line = cluster.read_log("0.0").splitlines()[-1]
    cluster.destroy_nodes("0.0")
    cluster.start_all()
    result = cluster.run_command("restore", backup_file)
    if result.returncode != 0:
        raise PromiseBroken(f"the node ends with {last_line[-350:]}, and the restore with {result.stderr}")
    return "the backup is restored"


run_case(check_upgrade)

"""A restore does not refuse a cluster whose site 0 alone is on empty disks, and changes the surviving sites.

Promised: a restore refuses a cluster that has ever had a definition.
Trigger: site 0 loses its disks and restarts. The operator runs `firmdb restore` with the last backup.
Expected: a refusal, before any change.
Got: the surviving sites are marked as restored, so a new cursor there reports a false gap. The restore then fails, and
     advises
empty data directories, although those sites have later commits. With `site_zero`, only site 0 has rows, and it exits
with 0.
Control: site 0 keeps its disks.
"""

import shutil
import time

from harness import Case, PromiseBroken, run_case


def check_refusal(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client(1)
    client.apply_definitions("CREATE TABLE t (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)")
    client.execute_sql("INSERT INTO t VALUES (0, 1)" + ("" if "site_zero" in case.arguments else ", (1, 1)"))
    backup_file = str(case.root / "grid.backup")
    cluster.run_command("backup", backup_file).check_returncode()
    client.execute_sql("INSERT INTO t VALUES (1, 2)")
    cluster.kill_nodes((0, 0))
    if not case.is_control:
        shutil.rmtree(cluster.get_data_directory((0, 0)))
    cluster.start_nodes((0, 0))
    cluster.find_leader(0)
    time.sleep(1)
    restore = cluster.run_command("restore", backup_file, timeout_seconds=300)
    has_gap = False
    try:
        client.follow_changes(cursor="bay", raise_on_silence=False).read_record(1)
    except case.firmdb.StreamGapError:
        has_gap = True
    except TimeoutError:
        pass
    summary = f"exit code {restore.returncode}, {(restore.stdout + restore.stderr).strip()!r}; gap at site 1: {has_gap}"
    if has_gap or "the cluster is not" not in restore.stderr:
        raise PromiseBroken(summary)
    return summary


run_case(check_refusal)

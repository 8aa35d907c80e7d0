"""docs/site-recovery.md: a lost shard's local commits are unlisted, "so the report gives the time after which they are
missing".

Trigger:  site 2's clocks were once 8 hours ahead, and were corrected, so all commit timestamps lead Unix time. A backup
          is taken, site 1 commits a local write, is lost, and is recovered from the backup.
Expected: the report's time precedes that commit, which is lost.
Got:      a time 8 hours in the future, by which the site has lost nothing.
Control:  the clocks do not step.
"""

import re
import time
from datetime import UTC, datetime

from checkers.cluster_support import retry_call
from checkers.stepped_site import start_stepped_cluster
from harness import Case, PromiseBroken, run_case


def check_report(case: Case) -> None:
    cluster = start_stepped_cluster(case, 2)
    backup_file = cluster.root / "grid.backup"
    cluster.run_command("backup", backup_file).check_returncode()
    time.sleep(0.5)
    with cluster.connect_client(1) as client:
        client.execute_sql("INSERT INTO ledger VALUES (1)")
    committed_at = datetime.now(UTC)
    cluster.destroy_nodes("1.0")
    cluster.start_nodes("1.0")
    result = cluster.run_command("site", "recover", 1, "--accept-loss", "--from", "backup", backup_file)
    result.check_returncode()
    with cluster.connect_client(1) as client:
        assert retry_call(case, lambda: client.execute_sql("SELECT site FROM ledger").rows) == []
    match = re.search(r"its local commits after (\S+ \S+)", result.stdout)
    assert match, result.stdout
    if datetime.fromisoformat(match[1]) > committed_at:
        raise PromiseBroken(f"a commit of {committed_at} is lost, but the report says: {match[0]}")


run_case(check_report)

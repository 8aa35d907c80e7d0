"""docs/cpp-client.md: after `get_outcome` says `aborted` or `no_effect`, nothing was or will be written.

Trigger:  site 1's clocks were once 8 hours ahead, and were corrected. Later a transaction with that home commits at
          sites 0 and 1. Site 1 is lost, and recovered from its replica, which has the commit.
Expected: `get_outcome` reports the commit, or that it does not know.
Got:      `aborted` with `no_effect`, which says that a retry is safe, although both rows exist.
Control:  the clocks do not step.
"""

import time

from checkers.cluster_support import retry_call
from checkers.stepped_site import start_stepped_cluster
from harness import Case, PromiseBroken, run_case


def check_outcome(case: Case) -> str:
    cluster = start_stepped_cluster(case, 1)
    with cluster.connect_client(1) as client:
        transaction_id = client.execute_sql("INSERT INTO ledger VALUES (0), (1)").transaction_id
        assert client.get_outcome(transaction_id).status == "committed"
    time.sleep(0.5)
    backup_file = cluster.root / "grid.backup"
    cluster.run_command("backup", backup_file).check_returncode()
    [directory] = cluster.destroy_nodes("1.0")
    cluster.start_nodes("1.0")
    source = ("backup", backup_file) if "backup" in case.arguments else ("replica", directory)
    cluster.run_command("site", "recover", 1, "--accept-loss", "--from", *source).check_returncode()

    with cluster.connect_client(1) as client:
        assert retry_call(case, lambda: client.execute_sql("SELECT site FROM ledger").rows) == [(0,), (1,)]
        for _ in range(10):
            try:
                outcome = client.get_outcome(transaction_id)
                status, reason = outcome.status, outcome.reason
            except case.firmdb.Error as error:
                status, reason = type(error).__name__, error.reason
            if status in ("aborted", "refused"):
                raise PromiseBroken(f"a transaction whose rows exist at both sites is {status} with {reason}")
            if reason != "in_progress":
                break
            time.sleep(1)
    return f"{status} with {reason}"


run_case(check_outcome)

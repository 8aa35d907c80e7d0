"""docs/operations.md: `firmdb site recover` can be interrupted and repeated.

Trigger: a majority of a lost site's new nodes is killed just after their first election, before they have marked
their directories as their own. The script removes that mark instead, because the interval is short.
Expected: the recovery succeeds.
Got: "site 2 has no leader that answers". The site waits for its neighbors to confirm its files, and they ignore it.
Emptying the directories again, as the message says, is the remedy.
Control: the directory keeps its mark.
"""

import shutil
import time

from harness import Case, expect_equal, run_case

LOST_NODE = (2, 0)
START_SECONDS = 3


def check_recovery(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client(1)
    client.apply_definitions("CREATE TABLE feeder (site int PRIMARY KEY) WITH (site_column = site)")
    client.execute_sql("INSERT INTO feeder VALUES (0), (1), (2)")
    cluster.kill_nodes(LOST_NODE)
    shutil.rmtree(cluster.get_data_directory(LOST_NODE))
    cluster.start_nodes(LOST_NODE)
    cluster.find_leader(LOST_NODE[0])
    time.sleep(START_SECONDS)

    cluster.kill_nodes(LOST_NODE)
    if not case.is_control:
        (cluster.get_data_directory(LOST_NODE) / "STATUS").write_text("unverified\n")
    cluster.start_nodes(LOST_NODE)
    recovery = cluster.run_command("site", "recover", "2", "--from", "empty", "--accept-loss")
    expect_equal(f"exit code after {recovery.stderr!r}", recovery.returncode, 0)


run_case(check_recovery)

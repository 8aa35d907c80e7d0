"""An upgrade migrates data format 2 with every commit.

Needs $FIRMDB_OLD_BUILD, the directory `build` in a checkout of commit 5550092.
Trigger:  the cluster was created by a still earlier build (that checkout's tests/upgrade/archives/NAME.tar.xz,
          by default 58258ad), and upgraded to format 2 by 5550092, which then commits a row.
Expected: the new build serves the rows, or it leaves the directories so that the old build does.
Got:      every node marks its directory as format 3 and then fails on a record that format 2 still allowed.
          The old build then refuses the directories.
Control:  the old build creates the cluster.
"""

import os
import signal
import subprocess
from pathlib import Path

from harness import Case, Cluster, PromiseBroken, run_case, wait_until


def can_read_balance(cluster: Cluster, build: Path) -> bool:
    cluster.build = build
    cluster.start_nodes(*cluster.nodes)
    is_served = not wait_until(cluster.get_exited_nodes, 3) and wait_until(
        lambda: "4711" in cluster.run_command("sql", "--csv", "-c", "SELECT balance FROM account").stdout, 10
    )
    print(f"{build}: exit codes {cluster.get_exited_nodes()}; {cluster.read_log((0, 0)).splitlines()[-1]}")
    cluster.kill_nodes(*cluster.nodes)
    return is_served


def check_upgrade(case: Case) -> str:
    old_build = Path(os.environ["FIRMDB_OLD_BUILD"])
    cluster = case.create_cluster(replica_count=1)
    cluster.file.write_text(cluster.file.read_text().replace('"repro"', '"firmdb"'))
    if not case.is_control:
        archive = old_build.parent / f"tests/upgrade/archives/{(case.arguments or ['58258ad'])[0]}.tar.xz"
        subprocess.run(["tar", "-xf", archive, "-C", cluster.root], check=True)
    cluster.build = old_build
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_healthy()
    cluster.run_command(
        "sql",
        "-c",
        "CREATE TABLE account (site int PRIMARY KEY, balance int) WITH (site_column = site)",
        "-c",
        "INSERT INTO account VALUES (0, 4711)",
    ).check_returncode()
    cluster.kill_nodes(*cluster.nodes, signal_number=signal.SIGTERM)
    if not can_read_balance(cluster, case.build) and not can_read_balance(cluster, old_build):
        raise PromiseBroken("neither build serves the data")
    return "a build serves the rows"


run_case(check_upgrade)

"""In the status, the voters omit a replica that does not vote, a removed one is not to be added, shards are named.

Trigger:  a replica that has not been added runs. Another is removed and restarted. Then a shard loses its majority.
Expected: no row lists the new replica as a voter, no advice to add the removed one, and no unreachable "site 0".
Got:      the new replica's row has the voters 0,1,2,3; the advice is `firmdb replica add`; a node of site 0 "cannot
          reach site 0".
Control:  none of these steps.
"""

import time

from checkers.cluster_support import ShardedCluster
from harness import Case, PromiseBroken, run_case


def check_status(case: Case) -> None:
    cluster = ShardedCluster(case, [2], [3])
    cluster.start_all()
    cluster.connect_client().apply_definitions("CREATE TABLE ledger (site int PRIMARY KEY) WITH (site_column = site)")
    failures = []

    def reject_text(text: str) -> None:
        time.sleep(2)
        lines = cluster.run_command("status", "--timeout-ms", 500).stdout.splitlines()
        failures.extend(" ".join(line.split()) for line in lines if text in line)

    if not case.is_control:
        cluster.nodes.append("0-1.3")
        cluster.write_file()
        cluster.start_nodes("0-1.3")
    reject_text("0,1,2,3")
    if not case.is_control:
        cluster.run_command("replica", "add", "0-1.3").check_returncode()
        cluster.run_command("replica", "remove", "0-1.0").check_returncode()
        cluster.kill_nodes("0-1.0")
        cluster.start_nodes("0-1.0")
    reject_text("add it with")
    if not case.is_control:
        cluster.kill_nodes("0-1.1", "0-1.2")
    reject_text("cannot reach site 0")
    if failures:
        raise PromiseBroken(str(failures))


run_case(check_status)

"""`--clear-rollback` applies to one start. It must not clear a later verdict.

Trigger:  site 0's nodes were started with the option. They serve older snapshots while they are cut off, until a
          neighbor is heard and the site stops as `rolled_back`. The link fails again, and the leader is restarted
          without the option.
Expected: the site stays `rolled_back`.
Got:      a follower that has never led clears the verdict, and the site serves its outdated rows and accepts commits.
Control:  the nodes were started without the option.
"""

import shutil
import subprocess
import time

from harness import Case, PromiseBroken, run_case, wait_until

SETTINGS = "preallocated_log_bytes = 4096\n[replication]\nmin_election_timeout_ms = 300\ndisk_stall_timeout_ms = 5000\n"


def check_verdict(case: Case) -> None:
    cluster = case.start_cluster(settings=SETTINGS)
    nodes = cluster.get_site_nodes(0)
    other_nodes = set(cluster.nodes) - set(nodes)
    cluster.run_command(
        "sql", "-c", "CREATE TABLE breaker (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
    ).check_returncode()
    cluster.kill_nodes(*nodes)
    for node in nodes:
        subprocess.run(["cp", "-a", cluster.get_data_directory(node), cluster.root / f"copy{node[1]}"], check=True)
    cluster.start_nodes(*nodes)
    assert cluster.wait_until_healthy()
    assert wait_until(
        lambda: (
            cluster.run_command(
                "sql", "-c", "INSERT INTO breaker VALUES (0, 1), (1, 1) ON CONFLICT DO NOTHING"
            ).returncode
            == 0
        ),
        10,
    )
    cluster.kill_nodes(*nodes)
    cluster.cut_links(nodes, other_nodes)
    for node in nodes:
        shutil.rmtree(cluster.get_data_directory(node))
        (cluster.root / f"copy{node[1]}").rename(cluster.get_data_directory(node))
        options = ["--accept-unverified-files"] + ["--clear-rollback"] * (not case.is_control)
        cluster.processes[node] = cluster.spawn_command(f"0.{node[1]}", "node", "--node", f"0.{node[1]}", *options)
    leader = cluster.find_leader(0)
    cluster.repair_links()
    assert wait_until(lambda: all(cluster.get_roles()[node] == "rolled_back" for node in nodes), 15)
    cluster.cut_links(nodes, other_nodes)
    cluster.kill_nodes(leader)
    time.sleep(1.5)
    cluster.start_nodes(leader)
    time.sleep(3)
    result = cluster.run_command("sql", "--csv", "-c", "SELECT count(*) FROM breaker WHERE site = 0")
    if result.returncode == 0:
        raise PromiseBroken(f"the stopped site serves again, with {result.stdout.split()[-1]} of 1 acknowledged rows")


run_case(check_verdict)

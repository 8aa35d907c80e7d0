"""A changed `location` applies to a running node.

Needs idle CPUs: a leader does not hand over to a starved replica.
Trigger:  with one replica at each of three locations, the cluster file is changed so that replica 1 instead
          of replica 0 is at site 0's own location. Every node logs `config_reloaded` without
          `restart_required`. Only replica 0, which moved away, is restarted.
Expected: replica 1 becomes the leader of site 0 and stays it.
Got:      replica 1 still prefers replica 0, which now prefers replica 1, so the two hand over with
          `away_from_home` every 5 s without end.
Control:  replicas 1 and 2 are restarted too.
"""

import os
import signal
import time

from harness import Case, expect_equal, run_case, wait_until


def check_reload(case: Case) -> str:
    cluster = case.start_cluster(nearest_sites=True)
    temporary_file = cluster.root / "next.toml"
    temporary_file.write_text(
        cluster.file.read_text()
        .replace('7400", location = 0', '7400", location = 1')
        .replace('7401", location = 1', '7401", location = 0')
    )
    os.replace(temporary_file, cluster.file)
    if not wait_until(lambda: all('"restart_required":false' in cluster.read_log(node) for node in cluster.nodes), 5):
        raise TimeoutError("the nodes did not apply the file")
    for node in cluster.get_site_nodes(0) if case.is_control else [(0, 0)]:
        cluster.kill_nodes(node, signal_number=signal.SIGTERM)
        cluster.start_nodes(node)
        cluster.wait_until_healthy()
    earlier_count = cluster.read_log((0, 1)).count("away_from_home")
    time.sleep(25)
    expect_equal(
        "handovers by the home replica with the cause away_from_home",
        cluster.read_log((0, 1)).count("away_from_home") - earlier_count,
        0,
    )
    return "the home replica kept the leadership"


run_case(check_reload)

"""A replica that crashes during an ordinary upgrade rejoins its site with its own directory.

Trigger:  all nodes of $FIRMDB_OLD_BUILD stop, and site 0 starts with the new build. Its first leader is killed
          when it has announced the upgrade's branch, and restarts 3 s later. No directory is copied or replaced.
Expected: it catches up.
Got:      it stays `recovering` until it is emptied.
Control:  it is killed 2 s later.
"""

import os
import signal
import time
from pathlib import Path

from harness import Case, PromiseBroken, run_case

SCHEMA = "CREATE TABLE breaker (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
SETTINGS = "preallocated_log_bytes = 4096\n[replication]\nmin_election_timeout_ms = 100\ndisk_stall_timeout_ms = 5000\n"


def has_branch(directory: Path) -> bool:
    """Whether STATUS names a present or next branch of this release. The leader stores it first."""
    file = directory / "STATUS"
    return file.exists() and any(0 < int(word) < 2**31 for word in file.read_text().split()[2:4])


def check_upgrade(case: Case) -> None:
    cluster = case.create_cluster(site_count=2, settings=SETTINGS)
    cluster.build = Path(os.environ["FIRMDB_OLD_BUILD"])
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    cluster.run_command("sql", "-c", SCHEMA, "-c", "INSERT INTO breaker VALUES (0, 1), (1, 1)").check_returncode()
    cluster.kill_nodes(*cluster.nodes, signal_number=signal.SIGTERM)

    cluster.build = case.build
    nodes = cluster.get_site_nodes(0)
    cluster.start_nodes(*nodes)
    victims = []
    while not victims:
        victims = [node for node in nodes if has_branch(cluster.get_data_directory(node))]
    time.sleep(2 if case.is_control else 0)
    cluster.kill_nodes(victims[0])
    cluster.start_nodes(*cluster.get_site_nodes(1))
    time.sleep(3)
    cluster.start_nodes(victims[0])
    if not cluster.wait_until_healthy(15):
        raise PromiseBroken(f"the roles are {cluster.get_roles()}")


run_case(check_upgrade)

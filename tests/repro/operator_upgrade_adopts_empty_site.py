"""A site whose replicas all start empty does not rejoin, and an upgrade keeps every commit.

Needs $FIRMDB_OLD_BUILD, a build of commit 5550092.
Trigger:  at the first start after the upgrade, site 2's disks are not mounted, so it starts empty.
          The operator then starts it from its real, intact directories.
Expected: as without an upgrade: queries of site 2 fail meanwhile, and afterwards return its rows.
Got:      the others adopt the empty site, and queries commit without its rows. They then ignore the real
          site for good, so its rows can be neither read from another site nor written together with one.
Control:  the new build creates the cluster.
"""

import os
import shutil
import signal
from pathlib import Path

from harness import Case, expect_equal, run_case, wait_until

ALL_SITES = ["0", "1", "2"]


def check_upgrade(case: Case) -> str:
    cluster = case.create_cluster()
    cluster.build = case.build if case.is_control else Path(os.environ["FIRMDB_OLD_BUILD"])
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_healthy()
    cluster.run_command(
        "sql",
        "-c",
        "CREATE TABLE feeder (site int PRIMARY KEY) WITH (site_column = site)",
        "-c",
        "SET deadline = '10s'",
        "-c",
        "INSERT INTO feeder VALUES (0), (1), (2)",
    ).check_returncode()
    cluster.kill_nodes(*cluster.nodes, signal_number=signal.SIGTERM)

    def read_sites() -> list[str]:
        return cluster.run_command("sql", "--csv", "-c", "SELECT site FROM feeder").stdout.split()[1:]

    cluster.build = case.build
    directories = [cluster.get_data_directory(node) for node in cluster.get_site_nodes(2)]
    for directory in directories:
        os.rename(directory, f"{directory}.unmounted")
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_healthy(10)
    wait_until(read_sites, 3)
    sites_while_empty = read_sites() or "an error"

    cluster.kill_nodes(*cluster.get_site_nodes(2))
    for directory in directories:
        shutil.rmtree(directory, ignore_errors=True)
        os.rename(f"{directory}.unmounted", directory)
    cluster.start_nodes(*cluster.get_site_nodes(2))
    wait_until(lambda: read_sites() == ALL_SITES, 12)
    expect_equal(
        "the answers without and with site 2's disks",
        (sites_while_empty, read_sites() or "an error"),
        ("an error", ALL_SITES),
    )
    return "the empty site was ignored, and the real one rejoined"


run_case(check_upgrade)

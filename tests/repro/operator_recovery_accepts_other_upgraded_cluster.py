"""docs/site-recovery.md: the command refuses a source of another cluster.

Trigger:  two clusters with different names and certificates began with data format 2 ($FIRMDB_OLD_BUILD, a build
          directory of 5550092), and were upgraded. A site of one is recovered from a backup of the other, by mistake.
Expected: "the backup is of another cluster". Its own backup is accepted.
Got:      the site serves the other cluster's rows. Every cluster from format 2 has the same incarnation.
Control:  both clusters began with the present release.
"""

import os
import shutil
from pathlib import Path

from checkers.operator_support import destroy_site, write_backup
from harness import Case, Cluster, expect_equal, run_case

SCHEMA = "CREATE TABLE setting (site int PRIMARY KEY, origin text) WITH (site_column = site)"


def start_upgraded_cluster(case: Case, name: str) -> Cluster:
    cluster = case.create_cluster(replica_count=1)
    cluster.build = case.build if case.is_control else Path(os.environ["FIRMDB_OLD_BUILD"])
    cluster.file.write_text(cluster.file.read_text().replace('"repro"', f'"{name}"'))
    shutil.rmtree(cluster.root / "credentials")
    cluster.run_command("credentials", "init").check_returncode()
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    for statement in (SCHEMA, f"INSERT INTO setting VALUES (2, '{name}')"):
        cluster.run_command("sql", "-c", statement).check_returncode()
    cluster.kill_nodes(*cluster.nodes)
    cluster.build = case.build
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    return cluster


def check_refusal(case: Case) -> None:
    staging = start_upgraded_cluster(case, "staging")
    foreign_backup = write_backup(staging)
    staging.close()
    cluster = start_upgraded_cluster(case, "production")
    own_backup = write_backup(cluster)
    destroy_site(cluster, 2)
    cluster.start_nodes((2, 0))
    for path in (foreign_backup, own_backup):
        if cluster.run_command("site", "recover", "2", "--accept-loss", "--from", "backup", str(path)).returncode == 0:
            break
    rows = cluster.connect_client(2).execute_sql("SELECT origin FROM setting WHERE site = 2").rows
    expect_equal("rows of site 2", rows, [("production",)])


run_case(check_refusal)

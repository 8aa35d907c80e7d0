"""One replica on a directory of the previous release must not overwrite its two upgraded peers.

Trigger:  the cluster is upgraded from $FIRMDB_OLD_BUILD with the manual's `cp -a`, and commits 20 rows. The operator
          tries going back: the old build runs on a copy of the saved directories. The cluster then returns to the new
          build and its upgraded directories, but one replica of site 0 keeps the directory of the trial.
Expected: that replica stays `recovering` or catches up, and the site has its 20 rows.
Got:      the site serves the trial's rows and none of the 20, its intact replicas exit, or the other sites ignore it.
Control:  that replica has the saved directory, on which the old build has not run again.
Variants: `three_sites`. `reverse`: the commits after going back are the current ones, and at the second upgrade one
          replica has the directory of the first. Either side may be current, so the site may wait until that is moved.
"""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from harness import Case, Cluster, PromiseBroken, expect_equal, run_case

OLD_BUILD = Path(os.environ["FIRMDB_OLD_BUILD"])
SCHEMA = "CREATE TABLE breaker (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
SETTINGS = "preallocated_log_bytes = 4096\n[replication]\nmin_election_timeout_ms = 300\ndisk_stall_timeout_ms = 5000\n"


def run_build(cluster: Cluster, build: Path, statements: list[str], handover_count: int = 0) -> None:
    cluster.build = build
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    cluster.run_command("sql", *(word for statement in statements for word in ("-c", statement))).check_returncode()
    for _ in range(handover_count):
        cluster.run_command("transfer-leadership", "--site", "0").check_returncode()
    cluster.kill_nodes(*cluster.nodes, signal_number=signal.SIGTERM)


def format_inserts(keys: range) -> list[str]:
    return [f"INSERT INTO breaker VALUES (0, {key})" for key in keys]


def check_rows(case: Case) -> None:
    cluster = case.create_cluster(site_count=3 if "three_sites" in case.arguments else 1, settings=SETTINGS)
    data, saved = cluster.root / "data", cluster.root / "saved"
    run_build(cluster, OLD_BUILD, [SCHEMA])
    subprocess.run(["cp", "-a", data, saved], check=True)
    current_work, abandoned_work = (format_inserts(range(1000, 1020)), 0), (format_inserts(range(200)), 4)
    is_reverse = "reverse" in case.arguments
    run_build(cluster, case.build, *(abandoned_work if is_reverse else current_work))
    upgraded = data.rename(cluster.root / "upgraded")

    subprocess.run(["cp", "-a", saved, data], check=True)
    run_build(cluster, OLD_BUILD, *(current_work if is_reverse else abandoned_work))
    trial = data.rename(cluster.root / "trial")

    current, abandoned = (trial, upgraded) if is_reverse else (upgraded, trial)
    current.rename(data)
    node = (0, 2)
    directory = cluster.get_data_directory(node)
    shutil.rmtree(directory)
    ((saved if case.is_control else abandoned) / directory.name).rename(directory)
    cluster.build = case.build
    cluster.start_nodes(*cluster.nodes)
    time.sleep(6)
    if is_reverse and "Move the outdated directories aside" in cluster.run_command("status").stdout:
        cluster.kill_nodes(node)
        shutil.rmtree(directory)
        cluster.start_nodes(node)
        assert cluster.wait_until_healthy()
    status = cluster.run_command("status")
    print(status.stdout)
    expect_equal("exited intact nodes", set(cluster.get_exited_nodes()) - {node}, set())
    if status.returncode == 4 or "is ignored" in status.stdout:
        raise PromiseBroken("site 0 has no leader, or the other sites ignore it")
    rows = (
        cluster.connect_client()
        .execute_sql(
            "SELECT count(*) FILTER (WHERE id < 1000), count(*) FILTER (WHERE id >= 1000) FROM breaker WHERE site = 0"
        )
        .rows
    )
    expect_equal("the abandoned and the acknowledged row counts", rows, [(0, 20)])


run_case(check_rows)

"""An upgrade with all nodes stopped keeps every site, and a site on its current files is not rolled back.

Trigger: a build with data format 3 from before d14beaf has written checkpoints. After the upgrade, each replica
leads in turn.
Expected: every site keeps serving, or the nodes refuse the old directories.
Got: the first leader with a later checkpoint than its predecessor's stops its site as `rolled_back`, for good. Such
a checkpoint has no entry count, so each replica counts from its own checkpoint.
Control: the old build has written no checkpoint.

The archive beside this file has the directories of both cases, as commit ea20d5c wrote them.
`--old-build DIRECTORY` writes them anew with that build's bin/firmdb instead.
"""

import os
import signal
import tarfile
import time
from pathlib import Path

from harness import Case, Cluster, PromiseBroken, run_case, wait_until


def write_old_directories(cluster: Cluster) -> None:
    def execute_sql(statement: str) -> None:
        assert wait_until(lambda: cluster.run_command("sql", "-c", statement).returncode == 0, 20), statement[:80]

    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    execute_sql("CREATE TABLE IF NOT EXISTS t (site int PRIMARY KEY, body text) WITH (site_column = site)")
    body = os.urandom(2000).hex()
    for _ in range(45):
        execute_sql(f"INSERT INTO t VALUES (1, '{body}') ON CONFLICT (site) DO UPDATE SET body = excluded.body")
    time.sleep(1)
    cluster.kill_nodes(*cluster.nodes, signal_number=signal.SIGTERM)


def check_upgrade(case: Case) -> str:
    checkpoint_bytes = 32 << 20 if case.is_control else 110 << 10
    cluster = case.create_cluster(
        settings=f"preallocated_log_bytes = 4194304\n[replication]\ncheckpoint_log_bytes = {checkpoint_bytes}\n"
    )
    if "--old-build" in case.arguments:
        cluster.build = Path(case.arguments[case.arguments.index("--old-build") + 1]).resolve()
        write_old_directories(cluster)
        cluster.build = case.build
    else:
        with tarfile.open(Path(__file__).with_suffix(".tar.xz")) as archive:
            archive.extractall(cluster.root)
        (cluster.root / ("without_checkpoints" if case.is_control else "with_checkpoints")).rename(
            cluster.root / "data"
        )

    def list_rolled_back_nodes() -> list:
        return [node for node, role in cluster.get_roles().items() if role == "rolled_back"]

    cluster.start_nodes(*cluster.nodes)
    wait_until(lambda: cluster.get_exited_nodes() or list_rolled_back_nodes() or cluster.wait_until_healthy(0), 20)
    if cluster.get_exited_nodes():
        assert set(cluster.get_exited_nodes().values()) == {1}
        return "the nodes refuse the old directories"
    for replica in (0, 1, 2, 0):
        cluster.run_command("transfer-leadership", "--site", "1", "--to", str(replica))
        time.sleep(1)
        if nodes := list_rolled_back_nodes():
            raise PromiseBroken(f"these nodes run on their current files, but are `rolled_back`: {nodes}")
    return "every replica has led"


run_case(check_upgrade)

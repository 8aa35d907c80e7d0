"""The directory's lock keeps a dead process from writing the log of its successor.

Trigger: the disk delays one log write by a few seconds, as in a command retry, and serves all others. The stuck
sole replica is killed and started again, and commits more rows. Then the delayed write completes. The disk honors
every sync.
Expected: after another restart, every acknowledged row is there.
Got: the write was in io_uring, so the process exited and released its lock while it was in flight. It overwrites
the successor's frames, and the node then loses those commits or refuses to start.
Variants: `--many-rows` commits 200 rows instead of 3; `--three-replicas` delays one write of each, as a shared
array would.
Control: the write completes before the restart.
"""

import contextlib
import signal
import sys
import time
from pathlib import Path

from harness import Case, PromiseBroken, expect_equal, run_case, wait_until

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from storage_power_loss import DELAYING_NEXT_WRITE, HOLDING_WRITE, WORKING, Disk, enter_mount_namespace


def check_late_write(case: Case) -> None:
    enter_mount_namespace()
    cluster = case.create_cluster(
        site_count=1,
        replica_count=3 if "--three-replicas" in case.arguments else 1,
        settings="preallocated_log_bytes = 8388608\n",
    )
    row_count = 200 if "--many-rows" in case.arguments else 3
    disks = [Disk(cluster.root / f"{node[1]}.image", cluster.get_data_directory(node)) for node in cluster.nodes]

    def set_disk_mode(mode: int) -> None:
        for disk in disks:
            disk.mode.value = mode
        time.sleep(0.5)

    def restart_nodes() -> None:
        cluster.kill_nodes(*cluster.nodes)
        cluster.start_nodes(*cluster.nodes)

    try:
        cluster.start_nodes(*cluster.nodes)
        assert cluster.wait_until_healthy()
        client = cluster.connect_client()
        client.apply_definitions("CREATE TABLE t (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)")
        time.sleep(1)
        set_disk_mode(DELAYING_NEXT_WRITE)
        with contextlib.suppress(case.firmdb.Error):
            client.execute_sql("INSERT INTO t VALUES (0, -1)", timeout=0.5)
        assert all(disk.mode.value == HOLDING_WRITE for disk in disks)
        cluster.signal_nodes(signal.SIGKILL, *cluster.nodes)
        if case.is_control or not wait_until(lambda: len(cluster.get_exited_nodes()) == len(disks), 3):
            set_disk_mode(WORKING)
        restart_nodes()
        if not cluster.wait_until_healthy(5):  # A correct node waits for the write, or refuses to start.
            set_disk_mode(WORKING)
            restart_nodes()
            assert cluster.wait_until_healthy()
        client = cluster.connect_client()
        for key in range(row_count):
            client.execute_sql("INSERT INTO t VALUES (0, $1)", [key])
        time.sleep(1.5)
        set_disk_mode(WORKING)
        restart_nodes()
        assert wait_until(lambda: cluster.get_exited_nodes() or cluster.wait_until_healthy(0), 10)
        for node in cluster.get_exited_nodes():
            raise PromiseBroken(f"node {node} does not start: {cluster.read_log(node).splitlines()[-1]}")
        rows = cluster.connect_client().execute_sql("SELECT count(*) FROM t WHERE id >= 0").rows
        expect_equal("acknowledged rows", rows[0][0], row_count)
    finally:
        set_disk_mode(WORKING)
        cluster.close()
        for disk in disks:
            disk.close()


run_case(check_late_write)

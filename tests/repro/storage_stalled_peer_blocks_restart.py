"""A starting replica of three catches up once it reaches both peers.

Trigger: the leader's disk hangs, and it hands over and keeps running. Later the new leader is killed and restarts.
Expected: the two replicas with working disks, which reach both peers, commit again.
Got: the restarted one stays `recovering` for as long as the disk hangs. The stalled replica ignores its probes
until it has taken part in an election, which it cannot, because it cannot store its term.
Variant: with `--unstored-entry`, both others fail to write an entry and restart. Their floor is that entry in the
stalled replica's memory, and only a candidate offers its log.
Control: a handover without a hanging disk.
"""

import contextlib
import resource
import sys
import time
from pathlib import Path

from harness import Case, PromiseBroken, run_case, wait_until

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from storage_power_loss import STALLED, WORKING, Disk, enter_mount_namespace


def check_stalled_disk(case: Case) -> None:
    enter_mount_namespace()
    cluster = case.create_cluster(site_count=1, settings="preallocated_log_bytes = 8388608\n")
    stalled_node = (0, 0)
    disk = Disk(cluster.root / "image", cluster.get_data_directory(stalled_node))
    try:
        cluster.start_nodes(*cluster.nodes)
        assert cluster.wait_until_healthy()
        cluster.run_command("transfer-leadership", "--site", "0", "--to", "0")
        client = cluster.connect_client()
        client.apply_definitions("CREATE TABLE t (site int PRIMARY KEY, n int) WITH (site_column = site)")

        def write_row() -> bool:
            with contextlib.suppress(case.firmdb.Error):
                client.execute_sql("INSERT INTO t VALUES (0, 1) ON CONFLICT (site) DO UPDATE SET n = 2", timeout=0.3)
                return True
            return False

        if case.is_control:
            cluster.run_command("transfer-leadership", "--site", "0", "--to", "1")
        else:
            disk.mode.value = STALLED
        assert wait_until(lambda: write_row() and cluster.find_leader(0) != stalled_node, 15)
        time.sleep(0.5)
        restarted_nodes = [cluster.find_leader(0)]
        if "--unstored-entry" in case.arguments:
            restarted_nodes = cluster.nodes[1:]
            for node in restarted_nodes:
                resource.prlimit(cluster.processes[node].pid, resource.RLIMIT_FSIZE, (0, 0))
            write_row()
        cluster.kill_nodes(*restarted_nodes)
        time.sleep(0.1)
        cluster.start_nodes(*restarted_nodes)
        if not wait_until(write_row, 15):
            raise PromiseBroken(f"no commit for 15 s: {cluster.get_roles()}")
    finally:
        disk.mode.value = WORKING
        cluster.close()
        disk.close()


run_case(check_stalled_disk)

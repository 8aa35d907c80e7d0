"""`firmdb up` restarts a node that exits.

Trigger:  the operator deletes `logs/`, which `firmdb up` never rotates. Later, one follower is killed.
Expected: that node is restarted, or at least the others keep running.
Got:      `firmdb up` cannot open the node's log, exits with 1, and kills every node.
Control:  `logs/` stays.
"""

import json
import os
import shutil
import signal
import time

from harness import Case, PromiseBroken, run_case, wait_until


def check_supervision(case: Case) -> str:
    cluster = case.create_cluster(site_count=1)
    supervisor = cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    output_file, log_directory = cluster.root / "up.log", cluster.root / "data/logs"
    if not wait_until(lambda: "Ready" in output_file.read_text(), 60):
        raise TimeoutError("the cluster did not start")
    follower = (cluster.find_leader(0)[1] + 1) % 3
    records = map(json.loads, (log_directory / f"node-0.{follower}.log").read_text().splitlines())
    pid = next(record["pid"] for record in records if record["event"] == "started")
    if not case.is_control:
        shutil.rmtree(log_directory)
    os.kill(pid, signal.SIGKILL)
    time.sleep(3)
    if supervisor.poll() is not None:
        raise PromiseBroken(
            f"firmdb up exited with {supervisor.returncode}, and the roles are {cluster.get_roles()}: "
            f"{output_file.read_text().splitlines()[-1]}"
        )
    return "the cluster keeps running"


run_case(check_supervision)

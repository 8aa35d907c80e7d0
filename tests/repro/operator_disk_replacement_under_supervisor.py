"""The documented disk replacement, one replica at a time, keeps the data.

Trigger:  under `firmdb up` (`firmdb node --host` has the same supervisor), the operator follows
          "Replace a disk" for each replica in turn: SIGTERM, empty the directory two seconds
          later, and continue when `firmdb status` shows it as a follower. Later the cluster stops
          and starts.
Expected: the node stays stopped, or notices that its files are gone and copies the data again.
Got:      the supervisor restarts it within a second, so the running node's files are deleted. It
          acknowledges writes to an unlinked segment, and status shows a follower without a
          warning. After the restart the site is empty.
Control:  the directory is emptied while the node is not running.
"""

import json
import os
import signal
import subprocess
import time

from harness import Case, Cluster, Node, expect_equal, run_case, wait_until

SCHEMA = "CREATE TABLE t (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"


def start_supervisor(cluster: Cluster) -> subprocess.Popen[bytes]:
    supervisor = cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    assert cluster.wait_until_healthy()
    time.sleep(1)
    return supervisor


def read_process_id(cluster: Cluster, node: Node) -> int:
    log_file = cluster.root / "data/logs/node-{}.{}.log".format(*node)
    records = [json.loads(line) for line in log_file.read_text().splitlines()]
    return [record["pid"] for record in records if record["event"] == "started"][-1]


def check_rows(case: Case) -> None:
    cluster = case.create_cluster(site_count=1, settings="preallocated_log_bytes = 4194304\n")
    supervisor = start_supervisor(cluster)
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA)
        for node in cluster.nodes:
            if case.is_control:
                supervisor.send_signal(signal.SIGSTOP)
            os.kill(read_process_id(cluster, node), signal.SIGTERM)
            time.sleep(2)
            for path in cluster.get_data_directory(node).iterdir():
                path.unlink()
            supervisor.send_signal(signal.SIGCONT)
            assert cluster.wait_until_healthy()
            client.execute_sql("INSERT INTO t VALUES (0, $1)", [node[1]])
    wait_until(lambda: cluster.run_command("status").returncode == 0, 5)
    print(cluster.run_command("status").stdout)
    supervisor.terminate()
    supervisor.wait()

    start_supervisor(cluster)
    with cluster.connect_client() as client:
        try:
            rows = client.execute_sql("SELECT count(*) FROM t").rows
        except case.firmdb.InvalidRequestError as error:
            rows = str(error)
    expect_equal("the row count after the restart", rows, [(3,)])


run_case(check_rows)

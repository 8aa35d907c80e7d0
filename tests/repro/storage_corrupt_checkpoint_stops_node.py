"""A replica that finds its checkpoint corrupt exits with a storage failure instead of copying the data from its peers.

Trigger:  one follower is stopped, has one flipped bit in its checkpoint, and starts. Its peers are healthy.
Expected: it discards the checkpoint and catches up.
Got:      it exits with code 1: a segment "was deleted or moved while the node was running".
Control:  no bit is flipped.
"""

import os
import time

from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = "CREATE TABLE t (site int, id int, body text, PRIMARY KEY (site, id)) WITH (site_column = site)"
SETTINGS = (
    "[replication]\nmin_election_timeout_ms = 100\ndisk_stall_timeout_ms = 5000\ncheckpoint_log_bytes = 1048576\n"
)


def check_recovery(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, settings=SETTINGS)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    for key in range(300):
        client.execute_sql("INSERT INTO t VALUES (0, $1, $2)", [key, os.urandom(25000).hex()], timeout=5)
    time.sleep(2)
    node = (0, (cluster.find_leader(0)[1] + 1) % 3)
    cluster.kill_nodes(node)
    path = max(cluster.get_data_directory(node).glob("*.checkpoint"), key=lambda path: path.stat().st_mtime_ns)
    if not case.is_control:
        contents = bytearray(path.read_bytes())
        contents[20_000] ^= 1
        path.write_bytes(contents)
    cluster.start_nodes(node)
    if wait_until(cluster.get_exited_nodes, 5):
        raise PromiseBroken(f"exit codes {cluster.get_exited_nodes()}: {cluster.read_log(node).splitlines()[-1]}")
    if not cluster.wait_until_healthy(20):
        raise PromiseBroken(f"the roles are {cluster.get_roles()}")


run_case(check_recovery)

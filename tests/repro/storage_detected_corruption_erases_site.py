"""A detected corrupt block never causes a wrong answer.

Trigger:  a site restarts, and each replica has one flipped bit in its checkpoint, at three
          different offsets. With `two`, only two replicas have one, and the third has been down
          for the last commits. Every damaged node detects it and logs `corruption_discarded`.
Expected: the site does not serve, as a sole replica does not, and keeps its files.
Got:      each damaged node deletes its checkpoints and its log, and then counts like an intact one.
          The site serves without the acknowledged rows, and no node has a warning about it.
Control:  only one replica has a flipped bit.
"""

import os
import time
from typing import Any

from harness import Case, Cluster, Node, expect_equal, run_case

SCHEMA = """CREATE TABLE t (site int, id int, body text, PRIMARY KEY (site, id))
    WITH (site_column = site)"""
SETTINGS = "preallocated_log_bytes = 4096\n[replication]\ncheckpoint_log_bytes = 1048576\n"


def insert_rows(client: Any, keys: range) -> None:
    for key in keys:
        client.execute_sql("INSERT INTO t VALUES (0, $1, $2)", [key, os.urandom(20000).hex()])


def flip_bit(cluster: Cluster, node: Node) -> None:
    paths = list(cluster.get_data_directory(node).glob("*.checkpoint"))
    newest_path = max(paths, key=lambda path: path.stat().st_mtime_ns)
    contents = bytearray(newest_path.read_bytes())
    contents[100_000 + 200_000 * node[1]] ^= 1
    newest_path.write_bytes(contents)


def check_rows(case: Case) -> str:
    has_intact_replica = "two" in case.arguments
    cluster = case.start_cluster(site_count=1, settings=SETTINGS)
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA)
        insert_rows(client, range(400))
        time.sleep(2)
        if has_intact_replica:
            cluster.kill_nodes((0, 2))
        insert_rows(client, range(400, 410))
    time.sleep(2)
    cluster.kill_nodes(*cluster.processes)
    for node in cluster.nodes[: 1 if case.is_control else 2 if has_intact_replica else 3]:
        flip_bit(cluster, node)
    cluster.start_nodes(*cluster.nodes)
    if not cluster.wait_until_healthy(15):
        assert not case.is_control
        return "the site does not serve"
    time.sleep(3)
    print(cluster.run_command("status").stdout)
    print(
        [sorted(path.name for path in cluster.get_data_directory(node).glob("*.checkpoint")) for node in cluster.nodes]
    )
    with cluster.connect_client() as client:
        try:
            rows = client.execute_sql("SELECT sum(1) FROM t").rows
        except case.firmdb.InvalidRequestError as error:
            rows = str(error)
    expect_equal("the row count", rows, [(410,)])
    return "all rows are present"


run_case(check_rows)

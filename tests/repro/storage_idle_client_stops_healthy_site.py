"""A site on its current files serves in isolation, also if a client last used it before the cluster returned to copies.

Trigger:  a client of site 0 publishes once to site 1. The whole cluster then returns to copies that were taken while it
          was stopped, as the manual describes. The neighbors confirm them, and site 1 commits a row. Later site 1 is
          cut off from the other sites and restarts on its current files, and the client publishes to it again.
Expected: site 1 keeps serving.
Got:      it stops as rolled_back, and stays so after the repair and a restart.
Control:  the client also publishes to site 1 before the cut.
"""

import contextlib
import shutil
import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SETTINGS = "preallocated_log_bytes = 4096\n[replication]\nmin_election_timeout_ms = 300\ndisk_stall_timeout_ms = 5000\n"
SCHEMA = """
CREATE TABLE flow (site int PRIMARY KEY, at timestamptz) WITH (site_column = site, time_column = at, valid_for = '1s');
CREATE TABLE t (site int PRIMARY KEY) WITH (site_column = site)"""


def check_site(case: Case) -> None:
    cluster = case.start_cluster(settings=SETTINGS)
    cluster.connect_client().apply_definitions(SCHEMA)
    time.sleep(1)
    cluster.kill_nodes(*cluster.nodes)
    shutil.copytree(cluster.root / "data", cluster.root / "copy")
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    client = cluster.connect_client(0)

    def publish_sample() -> None:
        with contextlib.suppress(case.firmdb.Error):
            client.publish_readings("flow", [(1, datetime.now(UTC))])

    publish_sample()
    time.sleep(3)
    cluster.kill_nodes(*cluster.nodes)
    shutil.rmtree(cluster.root / "data")
    (cluster.root / "copy").rename(cluster.root / "data")
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    with cluster.connect_client(1) as writer:
        writer.execute_sql("INSERT INTO t VALUES (0), (1)", timeout=10)
    if case.is_control:
        publish_sample()
    time.sleep(3)

    nodes = cluster.get_site_nodes(1)
    cluster.cut_links(nodes, [node for node in cluster.nodes if node[0] != 1])
    cluster.kill_nodes(*nodes)
    cluster.start_nodes(*nodes)
    cluster.find_leader(1)
    with cluster.connect_client(1) as reader:
        assert reader.execute_sql("SELECT site FROM t WHERE site = 1", timeout=5).rows == [(1,)]
    publish_sample()
    cluster.repair_links()
    cluster.kill_nodes(*nodes)
    cluster.start_nodes(*nodes)
    cluster.wait_until_healthy(8)
    roles = sorted(role for node, role in cluster.get_roles().items() if node[0] == 1)
    expect_equal("roles of site 1", roles, ["follower", "follower", "leader"])


run_case(check_site)

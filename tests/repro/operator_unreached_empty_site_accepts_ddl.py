"""Acknowledged definitions must survive `firmdb site recover`.

Trigger: site 0 is lost, and its new node starts while the other sites are down. An application sends DDL to it.
Expected: the DDL fails, or the table exists after the recovery.
Got: it succeeds. The recovery then refuses the node until the operator has erased it, and the table with it.
Control: the application defines nothing.
"""

import contextlib
import shutil

from harness import Case, PromiseBroken, run_case, wait_until

TABLE = "CREATE TABLE {} (site int PRIMARY KEY) WITH (site_column = site)"
LOST_NODE = (0, 0)
SURVIVING_NODES = ((1, 0), (2, 0))


def check_definitions(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    cluster.connect_client(0).apply_definitions(TABLE.format("feeder"))
    cluster.kill_nodes(LOST_NODE, *SURVIVING_NODES)
    shutil.rmtree(cluster.get_data_directory(LOST_NODE))
    cluster.start_nodes(LOST_NODE)
    cluster.find_leader(0)
    if not case.is_control:
        with contextlib.suppress(case.firmdb.Error):
            cluster.connect_client(0).apply_definitions(TABLE.format("breaker"))
            raise PromiseBroken("the empty site has acknowledged a table that its recovery cannot keep")

    cluster.start_nodes(*SURVIVING_NODES)
    arguments = ("site", "recover", "0", "--from", "empty", "--accept-loss")
    assert wait_until(lambda: cluster.run_command(*arguments).returncode == 0, 30)
    cluster.connect_client(0).apply_definitions(TABLE.format("breaker"))


run_case(check_definitions)

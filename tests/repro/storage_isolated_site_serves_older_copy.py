"""A site that starts from older copies of its files does not serve them as current.

Trigger:  site 1 starts from a copy that lacks a cross-site commit, while its links are cut.
Expected: it serves the acknowledged row, or nothing.
Got:      after 500 ms without an answer from its neighbors, it commits a read that lacks the row.
Control:  the links work, so the site stops as rolled_back.
"""

import shutil
import time

from harness import Case, expect_equal, run_case

NODE = (1, 0)


def check_older_copy(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1, settings="preallocated_log_bytes = 4096\n")
    client = cluster.connect_client()
    client.apply_definitions("CREATE TABLE t (site int PRIMARY KEY) WITH (site_column = site)")
    directory, copy = cluster.get_data_directory(NODE), cluster.root / "copy"
    cluster.kill_nodes(NODE)
    shutil.copytree(directory, copy)
    cluster.start_nodes(NODE)
    assert cluster.wait_until_healthy()
    time.sleep(1)
    client.execute_sql("INSERT INTO t VALUES (0), (1)")
    time.sleep(1)

    cluster.kill_nodes(NODE)
    shutil.rmtree(directory)
    copy.rename(directory)
    if not case.is_control:
        cluster.cut_links([NODE], [(0, 0), (2, 0)])
    cluster.start_nodes(NODE)
    time.sleep(3)
    try:
        rows = cluster.connect_client(1).execute_sql("SELECT site FROM t WHERE site = 1", timeout=2).rows
    except case.firmdb.Error as error:
        return f"site 1 does not serve: {error}"
    expect_equal("acknowledged rows of site 1", rows, [(1,)])
    return "site 1 has the row"


run_case(check_older_copy)

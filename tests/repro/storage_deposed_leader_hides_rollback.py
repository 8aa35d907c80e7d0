"""A site that has lost a cross-site commit is detected.

Trigger:  site 1's leader is cut off and appends client writes until it steps down. The other two replicas commit
          a cross-site write and lose their disks. The first replica then refills them.
Expected: site 1 has the row, or stops as rolled_back.
Got:      the deposed leader's entries take the lost indexes in the same run. The site serves, and the
          transaction is visible at site 0 only.
Control:  the two replicas keep their disks.
"""

import contextlib
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Case, expect_equal, run_case

WRITE_COUNT = 100
SETTINGS = """preallocated_log_bytes = 4096
[replication]
min_election_timeout_ms = 300
disk_stall_timeout_ms = 5000
"""


def check_rollback(case: Case) -> str:
    cluster = case.start_cluster(site_count=2, settings=SETTINGS)
    client, local_client = cluster.connect_client(0), cluster.connect_client(1)
    client.apply_definitions("CREATE TABLE t (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)")

    def insert_row(key: int) -> None:
        with contextlib.suppress(case.firmdb.Error):
            local_client.execute_sql("INSERT INTO t VALUES (1, $1)", [key], timeout=3)

    insert_row(1)
    leader = cluster.find_leader(1)
    followers = [node for node in cluster.get_site_nodes(1) if node != leader]
    cluster.cut_links([leader], [node for node in cluster.nodes if node != leader])
    # Otherwise the client repeats its writes at the next leader, whose log then is the longer one.
    cluster.signal_nodes(signal.SIGSTOP, *followers)
    with ThreadPoolExecutor(WRITE_COUNT) as pool:
        for key in range(WRITE_COUNT):
            pool.submit(insert_row, key + 2)
            time.sleep(0.002)
    time.sleep(1)
    cluster.signal_nodes(signal.SIGCONT, *followers)
    time.sleep(2)
    client.execute_sql("INSERT INTO t VALUES (0, 0), (1, 0)", timeout=10)
    time.sleep(0.5)
    cluster.kill_nodes(*followers)
    for node in [] if case.is_control else followers:
        shutil.rmtree(cluster.get_data_directory(node))
    cluster.repair_links()
    cluster.start_nodes(*followers)
    time.sleep(5)
    try:
        rows = client.execute_sql("SELECT site FROM t WHERE site IN (0, 1) AND id = 0 ORDER BY site").rows
    except case.firmdb.Error as error:
        assert "rolled_back" in cluster.get_roles().values(), error
        return "site 1 is rolled_back"
    expect_equal("sites with the transaction's row", rows, [(0,), (1,)])
    return "both sites have the row"


run_case(check_rollback)

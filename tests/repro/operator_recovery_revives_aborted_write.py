"""docs/transactions.md: `aborted` leaves no effect. A recovery gives up only the commits that its source lacks.

Trigger:  site 2 is cut off from the others, and commits local transactions. Its leader loses its links, and stops. The
          next leader answers the last transactions as aborted. The site is then lost, and recovered from the only
          directory that is left: that of the first leader.
Expected: the aborted rows are absent, or the report lists their transactions.
Got:      the rows are there, and the report lists nothing. The command takes unreplicated commit records for final,
          because no other site has heard of a later term.
Control:  site 2 is not cut off from the others.
"""

import itertools
import random
import signal
import threading
import time

from checkers.operator_support import destroy_site, recover_sites
from harness import Case, Cluster, Node, expect_equal, run_case
from support import LONG_TIMEOUTS

SCHEMA = "CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
THREAD_COUNT = 48
# The leader's last entry does not always have a commit record.
ROUND_COUNT = 4


def fail_leader_under_load(case: Case, cluster: Cluster, leader: Node, ids: itertools.count) -> dict[int, str]:
    """Returns the transaction id of each row id whose insert was open at the failure, and is answered as aborted."""
    client, unknown_ids, stop_event = cluster.connect_client(2), {}, threading.Event()

    def run_inserts() -> None:
        while not stop_event.wait(random.uniform(0, 0.004)):
            row_id = next(ids)
            try:
                client.execute_sql("INSERT INTO command VALUES (2, $1)", [row_id], timeout=1)
            except case.firmdb.OutcomeUnknownError as error:
                unknown_ids[row_id] = error.transaction_id
            except case.firmdb.Error:
                pass

    threads = [threading.Thread(target=run_inserts) for _ in range(THREAD_COUNT)]
    for thread in threads:
        thread.start()
    time.sleep(0.5)
    followers = [node for node in cluster.get_site_nodes(2) if node != leader]
    cluster.cut_links([leader], [node for node in cluster.nodes if node != leader])
    # The client would otherwise repeat its requests at the next leader before their deadlines.
    cluster.signal_nodes(signal.SIGSTOP, *followers)
    time.sleep(0.05)
    stop_event.set()
    cluster.kill_nodes(leader)
    for thread in threads:
        thread.join()
    cluster.signal_nodes(signal.SIGCONT, *followers)
    time.sleep(2)
    aborted_ids = {row_id: id for row_id, id in unknown_ids.items() if client.get_outcome(id).status == "aborted"}
    client.close()
    return aborted_ids


def check_commands(case: Case) -> None:
    cluster = case.start_cluster(settings=LONG_TIMEOUTS)
    cluster.connect_client().apply_definitions(SCHEMA)
    ids, site_nodes = itertools.count(), cluster.get_site_nodes(2)
    for _ in range(ROUND_COUNT):
        leader = cluster.find_leader(2)
        if not case.is_control:
            cluster.cut_links(site_nodes, [node for node in cluster.nodes if node not in site_nodes])
        aborted_ids = fail_leader_under_load(case, cluster, leader, ids)
        directory = destroy_site(cluster, 2, leader[1])
        cluster.repair_links()
        report = recover_sites(cluster, [2], "replica", directory)
        assert cluster.wait_until_healthy()
        with cluster.connect_client(2) as client:
            rows = client.execute_sql("SELECT id FROM command WHERE site = 2").rows
        assert rows
        revived_ids = [row[0] for row in rows if row[0] in aborted_ids and str(aborted_ids[row[0]]) not in report]
        expect_equal(f"rows of aborted transactions after {report!r}", revived_ids, [])


run_case(check_commands)

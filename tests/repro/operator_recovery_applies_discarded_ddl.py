"""docs/lost-sites.md: after an unanswered DDL script, the catalog shows its outcome "when the site is back".

Trigger:  the leader of site 0 loses its links while it logs `DROP TABLE feeder`, and stops. The next leader discards
          that entry, so the table stays, and later inserts at site 1 are acknowledged. Site 0 is then lost, and
          recovered from the only directory that is left: that of the first leader.
Expected: the table keeps its rows. The other sites have heard the later term, so the command knows that leader as
          deposed.
Got:      the command spreads the discarded script, and every site drops the table. The report does not mention it. With
          the argument `later_ddl`, another script follows the failover. The table then stays, without site 0's rows.
Control:  the directory is that of a follower.
"""

import signal
import time

from checkers.operator_support import destroy_site, recover_sites
from harness import Case, PromiseBroken, expect_equal, run_case

SCHEMA = "CREATE TABLE feeder (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
# The first leader keeps its role for long enough to receive the script.
SETTINGS = "[replication]\nmin_election_timeout_ms = 400\ndisk_stall_timeout_ms = 2000\n"
QUERY = "SELECT site, id FROM feeder"
EXPECTED_ROWS = [(0, 1), (1, 1), (1, 2)]


def check_table(case: Case) -> None:
    cluster = case.start_cluster(settings=SETTINGS)
    client, administrator = cluster.connect_client(1), cluster.connect_client(0, request_timeout=1)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO feeder VALUES (0, 1), (1, 1)")
    time.sleep(0.5)
    leader = cluster.find_leader(0)
    followers = [node for node in cluster.get_site_nodes(0) if node != leader]
    cluster.cut_links([leader], [node for node in cluster.nodes if node != leader])
    # The client would otherwise repeat the script at the next leader before its timeout.
    cluster.signal_nodes(signal.SIGSTOP, *followers)
    try:
        administrator.apply_definitions("DROP TABLE feeder")
        raise RuntimeError("the script was applied without a majority")
    except case.firmdb.OutcomeUnknownError:
        pass
    cluster.kill_nodes(leader)
    cluster.signal_nodes(signal.SIGCONT, *followers)
    time.sleep(4)
    cluster.connect_client(0).execute_sql("INSERT INTO feeder VALUES (1, 2)")
    assert client.execute_sql(QUERY).rows == EXPECTED_ROWS
    if "later_ddl" in case.arguments:
        client.apply_definitions(SCHEMA.replace("feeder", "breaker"))

    directory = destroy_site(cluster, 0, (followers[0] if case.is_control else leader)[1])
    cluster.repair_links()
    report = recover_sites(cluster, [0], "replica", directory)
    time.sleep(1)
    try:
        expect_equal(f"rows after {report!r}", client.execute_sql(QUERY).rows, EXPECTED_ROWS)
    except case.firmdb.InvalidRequestError as error:
        raise PromiseBroken(f"{error}; the report is {report!r}") from error


run_case(check_table)

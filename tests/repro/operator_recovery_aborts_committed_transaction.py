"""docs/promises.md, P1: an aborted transaction leaves no effect. This is the known issue of two lost witnesses.

Trigger:  site 0 of five is cut off under load, just after it has proposed some commits. Its witnesses, sites 1 and 2,
          commit them, and a backup without site 0 saves their rows. Both sites are then lost, site 0 is reconnected,
          and they are recovered from that backup.
Expected: a transaction whose row is at site 1 is not answered as aborted, and has its row at site 0 too, unless the
          report lists it.
Got:      get_outcome answers `aborted`, the row at site 1 stays, the one at site 0 is missing, and the report is empty.
Control:  sites 1 and 2 restart from their own directories.
"""

import itertools
import threading
import time

from checkers.operator_support import destroy_site, recover_sites, write_backup
from harness import Case, Cluster, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE entry (site int, token bigint, PRIMARY KEY (site, token)) WITH (site_column = site);
CREATE PROCEDURE add_entries(p_token bigint) LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO entry VALUES (0, p_token), (1, p_token);
END $$;
"""
HOME_NODE = (0, 0)
WITNESS_SITES = [1, 2]
THREAD_COUNT = 32
MAX_CUT_COUNT = 25


def read_tokens(client: object, site: int, tokens: list[int]) -> set[int]:
    rows = client.execute_sql("SELECT token FROM entry WHERE site = $1 AND token = ANY($2)", [site, tokens]).rows
    return {row[0] for row in rows}


def cut_home_under_load(case: Case, cluster: Cluster, client: object, tokens: itertools.count) -> dict[int, object]:
    """Returns the transaction id of each token whose call ended as outcome_unknown."""
    unknown_ids, stop_event = {}, threading.Event()

    def run_calls(index: int) -> None:
        # The different delays keep some calls in each phase of the commit protocol.
        while not stop_event.wait(0.0001 * index):
            token = next(tokens)
            try:
                client.call_procedure("add_entries", [token], timeout=1)
            except case.firmdb.OutcomeUnknownError as error:
                unknown_ids[token] = error.transaction_id
            except case.firmdb.Error:
                time.sleep(0.01)

    threads = [threading.Thread(target=run_calls, args=(index,)) for index in range(THREAD_COUNT)]
    for thread in threads:
        thread.start()
    time.sleep(0.5)
    cluster.cut_links([HOME_NODE], cluster.nodes[1:])
    stop_event.set()
    for thread in threads:
        thread.join()
    time.sleep(0.5)
    return unknown_ids


def check_outcomes(case: Case) -> None:
    cluster = case.create_cluster(site_count=5, replica_count=1)
    first_site = f"[[sites]]\nneighbors = {WITNESS_SITES}\n"
    cluster.file.write_text(cluster.file.read_text().replace("[[sites]]\n", first_site, 1))
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    client, observer = cluster.connect_client(0), cluster.connect_client(3)
    client.apply_definitions(SCHEMA)
    tokens = itertools.count()
    for _ in range(MAX_CUT_COUNT):
        unknown_ids = cut_home_under_load(case, cluster, client, tokens)
        if committed_tokens := unknown_ids and read_tokens(observer, 1, list(unknown_ids)):
            break
        cluster.repair_links()
        time.sleep(1)
    assert committed_tokens, f"none of {MAX_CUT_COUNT} cuts met an accepted proposal"

    backup_file = write_backup(cluster, "--skip-site", "0")
    report = ""
    if case.is_control:
        cluster.kill_nodes((1, 0), (2, 0))
        cluster.repair_links()
        cluster.start_nodes((1, 0), (2, 0))
    else:
        for site in WITNESS_SITES:
            destroy_site(cluster, site)
        cluster.repair_links()
        time.sleep(1)
        report = recover_sites(cluster, WITNESS_SITES, "backup", backup_file)
    assert cluster.wait_until_healthy()
    time.sleep(2)

    for token in sorted(committed_tokens):
        status = client.get_outcome(unknown_ids[token]).status
        sites = [site for site in (0, 1) if read_tokens(observer, site, [token])]
        if sites != ([0, 1] if status == "committed" else []) and str(unknown_ids[token]) not in report:
            raise PromiseBroken(f"token {token} is {status} and has rows at sites {sites}; the report is {report!r}")


run_case(check_outcomes)

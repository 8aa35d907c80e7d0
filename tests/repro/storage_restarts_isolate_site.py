"""A site that restarts from its current files must be accepted by every other site.

Trigger: sites 1 and 7 are not neighbors (a ring of `neighbors`; with `--default-neighbors`, the default of a
cluster of more than 16 sites). They commit one transaction together, and site 1 then restarts five times.
Expected: transactions from site 1 to site 7 commit again.
Got: all are refused with `site_unreachable`, without end. A message names only the last four runs, so site 7 drops
the heartbeat that asks it for contact, and never sends the echo that would let site 1 prove its history.
Variants: `--three-replicas`; `--idle` restarts only site 1, after the contact has expired.
Control: three restarts.
"""

import signal
import time

from harness import Case, PromiseBroken, run_case, wait_until

# The long timeouts prevent leader changes on a busy machine. One at site 1 would end the outage.
SETTINGS = (
    "preallocated_log_bytes = 4194304\nprefault_heap_bytes = 4194304\n"
    "[replication]\nheartbeat_interval_ms = 40\nmin_election_timeout_ms = 200\n"
)


def check_restarts(case: Case) -> str:
    has_default_neighbors = "--default-neighbors" in case.arguments
    site_count, home, remote = (30, 8, 29) if has_default_neighbors else (12, 1, 7)
    cluster = case.create_cluster(
        site_count=site_count, replica_count=3 if "--three-replicas" in case.arguments else 1, settings=SETTINGS
    )
    if not has_default_neighbors:
        header, *sites = cluster.file.read_text().split("[[sites]]\n")
        cluster.file.write_text(
            header
            + "".join(
                f"[[sites]]\nneighbors = [{(site + 1) % site_count}, {(site - 1) % site_count}]\n{text}"
                for site, text in enumerate(sites)
            )
        )
    errors = []

    def restart_nodes(nodes: list) -> None:
        cluster.kill_nodes(*nodes, signal_number=signal.SIGTERM)
        cluster.start_nodes(*nodes)
        assert cluster.wait_until_healthy()

    def write_both_sites() -> bool:
        try:
            with cluster.connect_client(home) as client:
                client.execute_sql(
                    f"INSERT INTO t VALUES ({home}, 1), ({remote}, 1) ON CONFLICT (site) DO UPDATE SET n = excluded.n",
                    timeout=1,
                )
        except case.firmdb.Error as error:
            errors.append(f"{error.reason}: {error}")
            return False
        return True

    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    with cluster.connect_client(0) as client:
        client.apply_definitions("CREATE TABLE t (site int PRIMARY KEY, n int) WITH (site_column = site)")
    assert wait_until(write_both_sites, 20), errors[-1]
    for _ in range(3):  # Later entries log the transaction's garbage collection, which ends the need for contact.
        time.sleep(0.5)
        for site in (home, remote):
            with cluster.connect_client(site) as client:
                client.execute_sql(f"UPDATE t SET n = n + 1 WHERE site = {site}")
    if "--idle" in case.arguments:
        time.sleep(70)  # The contact between the two sites expires after 60 s.
        restart_nodes(cluster.get_site_nodes(home))
    else:
        restart_nodes(cluster.nodes)
    for _ in range(2 if case.is_control else 4):
        restart_nodes(cluster.get_site_nodes(home))
    errors.clear()
    if not wait_until(write_both_sites, 130 if "--idle" in case.arguments else 20):
        status = cluster.run_command("status")
        raise PromiseBroken(
            f"{len(errors)} of {len(errors)} transactions failed with [{errors[-1]}]; "
            f"`firmdb status` exits with {status.returncode}: {status.stdout.splitlines()[-1]}"
        )
    return f"committed after {len(errors)} errors"


run_case(check_restarts)

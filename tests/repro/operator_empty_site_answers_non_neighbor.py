"""docs/operations.md: other sites ignore a site on empty disks until it is recovered. P3: serializability.

Trigger:  site 2 is lost, and its new node starts on an empty directory, as step 2 of the recovery asks. Its neighbors
          contact it. Before the command runs, site 4 reads and writes there. It is no neighbor, and has not used site 2
          before. With the argument `large`, there are 20 sites with the default neighbors. With `added`, all sites are
          neighbors, but the reader was added during the outage.
Expected: both statements fail with `site_unreachable`, and the recovery succeeds.
Got:      the query commits without the row, and the insert is acknowledged. The recovery then refuses the node because
          it "has data", and the remedy, emptying it again, loses that insert.
Control:  the reader has read site 2 once before the loss.
"""

import contextlib
import time

from checkers.operator_support import destroy_site
from harness import Case, Cluster, PromiseBroken, expect_equal, run_case

SCHEMA = "CREATE TABLE work_permit (site int, line int, PRIMARY KEY (site, line)) WITH (site_column = site)"
QUERY = "SELECT line FROM work_permit WHERE site = 2"
NEIGHBORS = [[1, 2], [0, 2], [0, 1], [0, 1], [0, 1]]


def start_sites(cluster: Cluster, site_count: int, has_neighbor_lists: bool) -> None:
    """Writes a cluster file of `site_count` sites, and starts those that have never run."""
    text = 'name = "repro"\n'
    for site in range(site_count):
        text += f'[[sites]]\nreplicas = ["127.0.0.1:{cluster.get_port((site, 0))}"]\n'
        text += f"neighbors = {NEIGHBORS[site]}\n" if has_neighbor_lists else ""
    cluster.file.write_text(text + "[process]\npin_leaders = false\n")
    cluster.site_count, cluster.nodes = site_count, [(site, 0) for site in range(site_count)]
    cluster.start_nodes(*[node for node in cluster.nodes if not (cluster.root / f"{node[0]}.0.log").exists()])


def check_reader(case: Case) -> None:
    site_count = 20 if "large" in case.arguments else 5
    is_added_late = "added" in case.arguments and not case.is_control
    cluster = case.create_cluster(site_count=site_count, replica_count=1)
    start_sites(cluster, site_count - is_added_late, not case.arguments)
    assert cluster.wait_until_healthy()
    with cluster.connect_client() as client:
        client.apply_definitions(SCHEMA)
        client.execute_sql("INSERT INTO work_permit VALUES (2, 17)")
    if case.is_control:
        assert cluster.connect_client(site_count - 1).execute_sql(QUERY).rows == [(17,)]
    time.sleep(1)

    directory = destroy_site(cluster, 2)
    if is_added_late:
        start_sites(cluster, site_count, False)
        time.sleep(4)
    cluster.start_nodes((2, 0))
    cluster.find_leader(2)
    time.sleep(4)
    reader, answers = cluster.connect_client(site_count - 1), []
    for statement in (QUERY, "INSERT INTO work_permit VALUES (2, 18)"):
        with contextlib.suppress(case.firmdb.RefusedError, case.firmdb.AbortedError):
            answers.append(f"{statement!r} committed with rows {reader.execute_sql(statement, timeout=2).rows}")
    recovery = cluster.run_command("site", "recover", "2", "--accept-loss", "--from", "replica", str(directory))
    if answers or recovery.returncode != 0:
        raise PromiseBroken(f"before the recovery: {answers}; exit code {recovery.returncode}: {recovery.stderr!r}")
    time.sleep(2)
    expect_equal("lines after the recovery", reader.execute_sql(QUERY).rows, [(17,)])


run_case(check_reader)

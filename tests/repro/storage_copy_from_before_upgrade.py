"""Copies from before an upgrade count as a site's own directories.

Trigger:  the cluster is stopped and copied before its upgrade from $FIRMDB_OLD_BUILD, as the changelog advises. The
          upgraded cluster commits 200 rows, and then returns to the copies.
          `abandoned` (default): it commits 20 rows, and one replica later starts on the directory that was set aside.
          `sequence`: a subscriber resumes at a number that it stored before the return.
          `isolated`: only site 1 returns to its copies, while its links are cut.
Expected: as with any other copy, the directory is refused, the number fails, and the isolated site waits.
Got:      the 20 rows are lost, records are skipped, and the site serves without the acknowledged rows.
Control:  the copies are taken after the upgrade.
"""

import os
import shutil
import time
from pathlib import Path

from harness import Case, Cluster, PromiseBroken, expect_equal, run_case

SCHEMA = "CREATE TABLE t (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
SETTINGS = "[replication]\nmin_election_timeout_ms = 300\ndisk_stall_timeout_ms = 5000\n"


def run_and_insert(cluster: Cluster, keys: range) -> None:
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    time.sleep(1)
    values = ", ".join(f"({site}, $1)" for site in range(cluster.site_count))
    with cluster.connect_client() as client:
        for key in keys:
            client.execute_sql(f"INSERT INTO t VALUES {values}", [key], timeout=10)
    time.sleep(0.5)


def check_isolated_site(case: Case, cluster: Cluster, copies: Path) -> str:
    node = (1, 0)
    cluster.kill_nodes(node)
    directory = cluster.get_data_directory(node)
    shutil.rmtree(directory)
    (copies / directory.name).rename(directory)
    cluster.cut_links([node], [(0, 0), (2, 0)])
    cluster.start_nodes(node)
    time.sleep(4)
    try:
        rows = cluster.connect_client(1).execute_sql("SELECT count(*) FROM t WHERE site = 1", timeout=2).rows
    except case.firmdb.Error as error:
        return f"site 1 does not serve: {error}"
    expect_equal("acknowledged rows of site 1", rows, [(201,)])
    return "site 1 has the rows"


def check_copies(case: Case) -> str | None:
    is_isolated = "isolated" in case.arguments
    cluster = case.create_cluster(
        site_count=3 if is_isolated else 1, replica_count=1 if is_isolated else 3, settings=SETTINGS
    )
    data = cluster.root / "data"
    cluster.build = Path(os.environ["FIRMDB_OLD_BUILD"])
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    for statement in (SCHEMA, f"INSERT INTO t VALUES ({int(is_isolated)}, -1)"):
        cluster.run_command("sql", "-c", statement).check_returncode()
    time.sleep(1)
    cluster.kill_nodes(*cluster.nodes)
    cluster.build = case.build
    if case.is_control:
        run_and_insert(cluster, range(0))
        cluster.kill_nodes(*cluster.nodes)
    copies = shutil.copytree(data, cluster.root / "copies")

    run_and_insert(cluster, range(200))
    if is_isolated:
        return check_isolated_site(case, cluster, copies)
    with cluster.connect_client() as client, client.follow_changes(start_sequence=0, raise_on_silence=False) as changes:
        stored_sequence = next(change for change in changes if change.row[1] == 9).sequence + 1
    for _ in range(4):
        cluster.run_command("transfer-leadership", "--site", "0").check_returncode()
    cluster.kill_nodes(*cluster.nodes)
    abandoned = data.rename(cluster.root / "abandoned")
    copies.rename(data)
    run_and_insert(cluster, range(1000, 1020))

    if "sequence" in case.arguments:
        try:
            changes = cluster.connect_client().follow_changes(start_sequence=stored_sequence, raise_on_silence=False)
        except case.firmdb.InvalidRequestError as error:
            return str(error)
        return expect_equal("the first new row", next(changes).row[1], 1000)

    node = (0, (cluster.find_leader(0)[1] + 1) % 3)
    directory = cluster.get_data_directory(node)
    cluster.kill_nodes(*cluster.nodes)
    shutil.rmtree(directory)
    (abandoned / directory.name).rename(directory)
    cluster.start_nodes(*cluster.nodes)
    time.sleep(5)
    expect_equal("exited intact nodes", set(cluster.get_exited_nodes()) - {node}, set())
    if cluster.run_command("status").returncode == 4:
        raise PromiseBroken("site 0 has no leader")
    query = "SELECT count(*) FILTER (WHERE id BETWEEN 0 AND 999), count(*) FILTER (WHERE id >= 1000) FROM t"
    return expect_equal(
        "abandoned and acknowledged row counts", cluster.connect_client().execute_sql(query).rows, [(0, 20)]
    )


run_case(check_copies)

"""docs/operations.md: a site on empty disks refuses clients until it is recovered.

docs/site-recovery.md, Limits, documents this exception.

Trigger:  sites 0 and 1 of three are lost, and start on empty directories, which is step 2 of their recovery. Site 2
          has contacted both. An application starts, runs its `CREATE TABLE IF NOT EXISTS` script, and works.
Expected: it is refused.
Got:      its query returns none of the acknowledged rows, and its insert is acknowledged. `site recover` then refuses
          the nodes, and emptying them again loses that insert.
Control:  only site 0 is lost.
"""

import time

from checkers.cluster_support import ShardedCluster
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = "CREATE TABLE IF NOT EXISTS permit (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"


def check_empty_sites(case: Case) -> str:
    cluster = ShardedCluster(case, [1, 1, 1], [1, 1, 1])
    cluster.start_all()
    with cluster.connect_client(0) as client:
        client.apply_definitions(SCHEMA)
        client.execute_sql("INSERT INTO permit VALUES (0, 1), (1, 1), (2, 1)")
    time.sleep(2)
    lost_sites = [0] if case.is_control else [0, 1]
    lost_nodes = [f"{site}.0" for site in lost_sites]
    directories = cluster.destroy_nodes(*lost_nodes)
    cluster.start_nodes(*lost_nodes)
    assert wait_until(lambda: "empty disks" in str(cluster.get_status()["nodes"]["0.0"].get("warnings")), 20)
    time.sleep(2)

    rows = None
    try:
        client = cluster.connect_client(0)
        client.apply_definitions(SCHEMA)
        rows = client.execute_sql("SELECT id FROM permit WHERE site = 0").rows
        client.execute_sql("INSERT INTO permit VALUES (0, 2)")
    except case.firmdb.Error as error:
        print(f"refused: {error}")
    options = ["--accept-loss", "--force-minority", "--from", "replica", *directories]
    result = cluster.run_command("site", "recover", *lost_sites, *options)
    if rows is not None:
        raise PromiseBroken(f"site 0 returned {rows} instead of [(1,)], and the recovery says: {result.stderr.strip()}")
    result.check_returncode()
    return "the empty site refused, and was recovered"


run_case(check_empty_sites)

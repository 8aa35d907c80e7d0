"""docs/operations.md: empty sites start no new cluster beside a survivor, unless the operator asks for one.

Trigger:  sites 0 and 1 of a cluster have run, and site 2 never has. The operator erases it, but forgets site 1.
          Site 2 of the new cluster starts before its site 0, with the same certificates. No node can tell that from
          the loss of site 0's disks.
Expected: site 0 refuses definitions, and names site 1. Once the operator has stopped that site and erased the others,
          site 2 gets the definitions of the new site 0.
Control:  site 1 is stopped too, so site 0 accepts the definitions at once.
"""

import shutil

from harness import Case, PromiseBroken, run_case, wait_until

TABLE = "CREATE TABLE {} (site int PRIMARY KEY) WITH (site_column = site)"


def check_new_cluster(case: Case) -> None:
    cluster = case.create_cluster(replica_count=1, settings="preallocated_log_bytes = 4096\n")

    def run_sql(site: int, statement: str) -> bool:
        return cluster.run_command("sql", "--site", str(site), "-c", statement).returncode == 0

    def erase_nodes(*nodes) -> None:
        cluster.kill_nodes(*nodes)
        for node in nodes:
            shutil.rmtree(cluster.get_data_directory(node))

    cluster.start_nodes((0, 0), (1, 0))
    assert wait_until(lambda: run_sql(0, TABLE.format("IF NOT EXISTS old_rows")), 30)
    assert wait_until(lambda: run_sql(1, "INSERT INTO old_rows VALUES (1) ON CONFLICT DO NOTHING"), 30)
    erase_nodes((0, 0))
    if case.is_control:
        cluster.kill_nodes((1, 0))

    cluster.start_nodes((2, 0))
    cluster.find_leader(2)
    wait_until(lambda: run_sql(2, "SELECT site FROM old_rows WHERE site = 1"), 2 if case.is_control else 10)
    cluster.start_nodes((0, 0))

    def is_definition_refused() -> bool:
        result = cluster.run_command("sql", "--site", "0", "-c", TABLE.format("IF NOT EXISTS new_rows"))
        if result.returncode == 0:
            raise PromiseBroken("site 0 has accepted definitions, although site 1 knows its predecessor")
        return "site 1 knows another incarnation" in result.stderr

    if not case.is_control:
        if not wait_until(is_definition_refused, 30):
            raise PromiseBroken("site 0 does not name the site that objects")
        cluster.kill_nodes((1, 0))
        erase_nodes((0, 0), (2, 0))
        cluster.start_nodes((2, 0), (0, 0))
    if not wait_until(lambda: run_sql(0, TABLE.format("IF NOT EXISTS new_rows")), 30):
        raise PromiseBroken("site 0 refuses definitions, although no site objects")
    if not wait_until(lambda: run_sql(2, "INSERT INTO new_rows VALUES (2) ON CONFLICT DO NOTHING"), 3):
        raise PromiseBroken("site 2 does not get the table of the new site 0")


run_case(check_new_cluster)

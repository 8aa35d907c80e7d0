"""A new site must not join an erased cluster through a site that remains from it.

Trigger:  sites 0 and 1 of a cluster have run, and site 2 never has. The operator erases it, but forgets site 1.
          Site 2 of the new cluster starts before its site 0, with the same certificates.
Expected: site 2 gets the definitions of the new site 0.
Got:      site 2 joins the old cluster, and site 0 ignores it or, as the only new site, refuses definitions.
Control:  site 1 is stopped too.
"""

import shutil

from harness import Case, PromiseBroken, run_case, wait_until

TABLE = "CREATE TABLE {} (site int PRIMARY KEY) WITH (site_column = site)"


def check_new_cluster(case: Case) -> None:
    cluster = case.create_cluster(replica_count=1, settings="preallocated_log_bytes = 4096\n")

    def run_sql(site: int, statement: str) -> bool:
        return cluster.run_command("sql", "--site", str(site), "-c", statement).returncode == 0

    cluster.start_nodes((0, 0), (1, 0))
    assert wait_until(lambda: run_sql(0, TABLE.format("IF NOT EXISTS old_rows")), 30)
    assert wait_until(lambda: run_sql(1, "INSERT INTO old_rows VALUES (1) ON CONFLICT DO NOTHING"), 30)
    cluster.kill_nodes((0, 0))
    shutil.rmtree(cluster.get_data_directory((0, 0)))
    if case.is_control:
        cluster.kill_nodes((1, 0))

    cluster.start_nodes((2, 0))
    cluster.find_leader(2)
    wait_until(lambda: run_sql(2, "SELECT site FROM old_rows WHERE site = 1"), 2 if case.is_control else 10)
    cluster.start_nodes((0, 0))

    def is_definition_answered() -> bool:
        result = cluster.run_command("sql", "--site", "0", "-c", TABLE.format("IF NOT EXISTS new_rows"))
        return result.returncode == 0 or "firmdb site recover" in result.stderr

    assert wait_until(is_definition_answered, 30)
    if not wait_until(lambda: run_sql(0, TABLE.format("IF NOT EXISTS new_rows")), 3):
        raise PromiseBroken("site 0 refuses definitions, because no other site has joined it")
    if not wait_until(lambda: run_sql(2, "INSERT INTO new_rows VALUES (2) ON CONFLICT DO NOTHING"), 3):
        raise PromiseBroken("site 2 does not get the table of the new site 0")


run_case(check_new_cluster)

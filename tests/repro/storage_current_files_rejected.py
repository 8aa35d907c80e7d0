"""After a start from older copies, the site's current files must start it again.

Trigger: site 2 is down while site 1 commits with site 0. Site 1 is then started by mistake from older copies, and
stops as `rolled_back`. The operator follows docs/operations.md and starts it from its current, intact files.
Expected: site 1 serves again, with every acknowledged commit.
Got: site 2 has logged the run of the older copies, and its echo makes site 1 write a rollback record into
the current files. They never start again.
Control: the same restarts, without the start from the older copies.
"""

import shutil
import time

from harness import Case, PromiseBroken, expect_equal, run_case, wait_until

SETTINGS = "preallocated_log_bytes = 4194304\nprefault_heap_bytes = 4194304\n"


def check_current_files(case: Case) -> None:
    cluster = case.start_cluster(site_count=4, settings=SETTINGS)
    nodes, absent_nodes = cluster.get_site_nodes(1), cluster.get_site_nodes(2)

    def execute_sql(statement: str) -> list | None:
        for _ in range(20):
            try:
                with cluster.connect_client(1) as client:
                    return client.execute_sql(statement, timeout=0.5).rows
            except case.firmdb.Error:
                time.sleep(0.1)
        return None

    def save_files(suffix: str) -> None:
        for node in nodes:
            shutil.copytree(cluster.get_data_directory(node), f"{cluster.get_data_directory(node)}.{suffix}")

    def restore_files(suffix: str) -> None:
        for node in nodes:
            shutil.rmtree(cluster.get_data_directory(node))
            shutil.copytree(f"{cluster.get_data_directory(node)}.{suffix}", cluster.get_data_directory(node))

    def get_site_roles() -> list[str | None]:
        roles = cluster.get_roles()
        return [roles.get(node) for node in nodes]

    with cluster.connect_client(0) as client:
        client.apply_definitions("CREATE TABLE t (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)")
    cluster.kill_nodes(*absent_nodes)
    cluster.kill_nodes(*nodes)
    save_files("old")
    cluster.start_nodes(*nodes)
    assert execute_sql("INSERT INTO t VALUES (0, 1), (1, 1) ON CONFLICT DO NOTHING") is not None
    cluster.kill_nodes(*nodes)
    save_files("current")
    cluster.start_nodes(*absent_nodes)
    cluster.find_leader(2)

    if not case.is_control:
        restore_files("old")
        cluster.start_nodes(*nodes)
        assert wait_until(lambda: "rolled_back" in get_site_roles(), 20), "the older copies were not detected"
        cluster.kill_nodes(*nodes)

    restore_files("current")
    cluster.start_nodes(*nodes)
    time.sleep(4)
    roles = get_site_roles()
    if "rolled_back" in roles:
        raise PromiseBroken(f"site 1 runs on its current files, but its roles are {roles}")
    expect_equal("rows", execute_sql("SELECT site, id FROM t"), [(0, 1), (1, 1)])


run_case(check_current_files)

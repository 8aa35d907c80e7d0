"""P1: an acknowledged commit survives. docs/site-recovery.md, Limits, documents this loss.

Trigger:  site 2 is cut off and cannot be inspected, so it is taken for lost and recovered at a new address. Its old
          node runs on, and a local client writes to it after the command has printed "Site 2 serves again".
Expected: the write is refused, or kept, or at least named once the old node has reached another site.
Got:      it is acknowledged. After the repair the old node is `rolled_back`, and the row is in neither the cluster nor
          the report. No other node warns that a predecessor has served, so nobody looks for the row.
Control:  the links are repaired before the write.
"""

import shutil
import time

from checkers.cluster_support import ShardedCluster, retry_call
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = "CREATE TABLE permit (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"


def check_old_site(case: Case) -> str:
    cluster = ShardedCluster(case, [1, 1, 1], [1, 1, 1])
    old_host = ShardedCluster(case, [1, 1, 1], [1, 1, 1])
    shutil.copytree(cluster.root / "credentials", old_host.root / "credentials", dirs_exist_ok=True)
    cluster.start_nodes("0.0", "1.0")
    old_host.start_nodes("2.0")
    cluster.require_ready()
    local_client = old_host.connect_client(2)
    local_client.apply_definitions(SCHEMA)
    local_client.execute_sql("INSERT INTO permit VALUES (2, 1)")
    backup_file = cluster.root / "grid.backup"
    cluster.run_command("backup", backup_file).check_returncode()

    old_host.cut_links(["2.0"], ["0.0", "1.0"])
    cluster.addresses["2.0"] = "127.0.0.1:7900"
    cluster.write_file()
    cluster.start_nodes("2.0")
    time.sleep(3)
    result = cluster.run_command("site", "recover", 2, "--from", "backup", backup_file, "--accept-loss")
    result.check_returncode()

    def repair_links() -> None:
        cluster.repair_links()
        assert wait_until(lambda: old_host.get_roles()["2.0"] == "rolled_back", 30)

    if case.is_control:
        repair_links()
    try:
        local_client.execute_sql("INSERT INTO permit VALUES (2, 2)", timeout=2)
    except case.firmdb.Error as error:
        return f"the old node refuses: {error}"
    repair_links()
    rows = retry_call(case, lambda: cluster.connect_client(0).execute_sql("SELECT id FROM permit").rows)
    if (2,) not in rows and wait_until(lambda: cluster.get_status()["exit_code"] == 0, 20):
        raise PromiseBroken(f"row 2 was acknowledged after the recovery, the cluster has {rows}, and is healthy")
    return "the row is kept, or the status warns"


run_case(check_old_site)

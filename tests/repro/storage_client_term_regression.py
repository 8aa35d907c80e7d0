"""(docs/operations.md "A site on older copies"): a cluster that returns to copies of all its files continues from
them.

Trigger: every node is stopped and started from copies that were taken while the cluster was stopped. A client and a
gateway keep running. Since the copies, the site has had a few leader changes.
Expected: they use the cluster again, as after any other restart.
Got: `firmdb status` is healthy, but all their requests fail with `site_unreachable`, also on new gateway
connections. The client library ignores a leader whose term is below the highest that it has seen.
Control: the cluster restarts from its current files.
"""

import shutil
import subprocess

from harness import Case, PromiseBroken, run_case, wait_until

QUERY = "SELECT count(*) FROM t WHERE site = 0"


def check_running_clients(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, settings="preallocated_log_bytes = 4194304\n")
    client = cluster.connect_client()
    client.apply_definitions("CREATE TABLE t (site int PRIMARY KEY) WITH (site_column = site)")
    connection_string = cluster.start_gateway()
    errors = {}

    def query_both() -> bool:
        errors.clear()
        try:
            client.execute_sql(QUERY, timeout=1)
        except case.firmdb.Error as error:
            errors["client"] = error.reason
        result = subprocess.run(
            ["psql", connection_string, "-Xc", QUERY], capture_output=True, text=True, timeout=30, check=False
        )
        if result.returncode != 0:
            errors["gateway"] = result.stderr.strip()[-200:]
        return not errors

    cluster.kill_nodes(*cluster.nodes)
    shutil.copytree(cluster.root / "data", cluster.root / "copy")
    cluster.start_nodes(*cluster.nodes)
    for _ in range(10):
        assert cluster.wait_until_healthy()
        cluster.run_command("transfer-leadership", "--site", "0")
    assert wait_until(query_both, 15), errors
    cluster.kill_nodes(*cluster.nodes)
    if not case.is_control:
        shutil.rmtree(cluster.root / "data")
        shutil.copytree(cluster.root / "copy", cluster.root / "data")
    cluster.start_nodes(*cluster.nodes)
    assert cluster.wait_until_healthy()
    cluster.connect_client().execute_sql(QUERY)
    if not wait_until(query_both, 15):
        raise PromiseBroken(f"a new client works, but after 15 s the running ones still fail: {errors}")


run_case(check_running_clients)

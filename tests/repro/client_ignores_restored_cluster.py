"""A running client finds its site's leader, and a stream's old numbers fail with invalid_request.

Trigger: the cluster is stopped, erased, started at the same addresses and restored from a backup, while a
client keeps running. The old cluster has had a few elections.
Expected: the client works again, or fails with an error that is not a temporary outage; its stream ends with an
error.
Got: it reports the healthy site as unreachable, and its stream as silent, until the new cluster has had as many
elections as the old one.
Control: the cluster restarts with its data.
"""

import contextlib
import shutil

from harness import PromiseBroken, run_case, wait_until


def check_running_client(case):
    cluster = case.start_cluster(
        site_count=1, replica_count=3, settings="[replication]\nmin_election_timeout_ms = 200\n"
    )
    client = cluster.connect_client()
    client.apply_definitions("CREATE TABLE item (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)")
    for _ in range(10):
        cluster.run_command("transfer-leadership", "--site", "0")
    backup = str(case.root / "backup")
    cluster.run_command("backup", backup).check_returncode()
    cluster.kill_nodes(*cluster.nodes)
    if not case.is_control:
        shutil.rmtree(cluster.root / "data")
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_healthy()
    if not case.is_control:
        cluster.run_command("restore", backup).check_returncode()
    cluster.connect_client().execute_sql("SELECT * FROM item")

    def has_noticed_cluster():
        with contextlib.suppress(case.firmdb.OutcomeUnknownError):
            try:
                return client.execute_sql("SELECT * FROM item", timeout=2)
            except (case.firmdb.RefusedError, case.firmdb.AbortedError) as error:
                return error.reason != "site_unreachable"

    if not wait_until(has_noticed_cluster, 15):
        raise PromiseBroken("a new client works, but the running one still reports site_unreachable after 15 s")


run_case(check_running_client)

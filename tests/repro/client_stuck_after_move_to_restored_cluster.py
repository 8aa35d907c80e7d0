"""A running client never works again after its cluster file is changed to a restored cluster.

Trigger: a new cluster is started on other ports while the old one still runs, and receives a backup of it. The old
cluster is then stopped, and the new addresses are written to the client's cluster file.
Expected: the client uses the new cluster, as in release 825fe29.
Got: the new leader drops all of its requests, and never reports the lost history.
Control: the new cluster is started after the old one has stopped.
"""

import shutil
import time

from harness import FIRST_PORT, Case, Cluster, Node, PromiseBroken, run_case, wait_until


class ClusterOnOtherPorts(Cluster):
    def get_port(self, node: Node) -> int:
        return FIRST_PORT + 100 + node[1]


def check_running_client(case: Case) -> None:
    old_cluster = case.start_cluster(site_count=1, replica_count=1)
    new_cluster = ClusterOnOtherPorts(case.build, case.root / "new", site_count=1, replica_count=1)
    case.clusters.append(new_cluster)
    shutil.rmtree(new_cluster.root / "credentials")
    shutil.copytree(old_cluster.root / "credentials", new_cluster.root / "credentials")

    def start_new_cluster() -> None:
        new_cluster.start_nodes(*new_cluster.nodes)
        if not new_cluster.wait_until_healthy():
            raise TimeoutError("the new cluster did not start")

    client = old_cluster.connect_client()
    client.apply_definitions("CREATE TABLE item (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)")
    client.execute_sql("INSERT INTO item VALUES (0, 1)")
    if not case.is_control:
        start_new_cluster()
    backup = str(case.root / "backup")
    old_cluster.run_command("backup", backup).check_returncode()
    time.sleep(0.5)
    old_cluster.kill_nodes(*old_cluster.nodes)
    if case.is_control:
        start_new_cluster()
    new_cluster.run_command("restore", backup).check_returncode()
    old_cluster.file.write_text(new_cluster.file.read_text())
    old_cluster.connect_client().execute_sql("SELECT * FROM item")
    errors = []

    def can_read() -> bool:
        try:
            return client.execute_sql("SELECT id FROM item", timeout=1, read_only=True).rows == [(1,)]
        except case.firmdb.Error as error:
            errors.append(error)
            return False

    if not wait_until(can_read, 20):
        raise PromiseBroken(f"a new client works, but after 20 s the running one still gets {errors[-1]!r}")


run_case(check_running_client)

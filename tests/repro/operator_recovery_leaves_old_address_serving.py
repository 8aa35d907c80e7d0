"""docs/site-recovery.md: after a recovery, old nodes that return stop as `rolled_back`.

Trigger: site 2 is lost, and recovered at a new address. Its old node then starts again with its own directory and its
old copy of the cluster file. No link is cut.
Expected: it stops, and acknowledges no write.
Got: the other sites refuse its handshakes, because their cluster file has another address, so it never hears of the
fence. It serves as an isolated site, and its commits are lost.
Control: the new node has the old address, and is stopped before the old one starts.
"""

import shutil
import time

from harness import Case, PromiseBroken, run_case

SCHEMA = "CREATE TABLE feeder (site int PRIMARY KEY, trip_count int) WITH (site_column = site)"
LOST_NODE = (2, 0)
NEW_PORT = 7450
RETURN_SECONDS = 4


def check_old_node(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)
    cluster.connect_client(0).apply_definitions(SCHEMA)
    cluster.kill_nodes(LOST_NODE)
    old_host = case.create_cluster(replica_count=1)
    shutil.copytree(cluster.root / "credentials", old_host.root / "credentials", dirs_exist_ok=True)
    (old_host.root / "data").mkdir()
    shutil.move(cluster.get_data_directory(LOST_NODE), old_host.get_data_directory(LOST_NODE))

    if not case.is_control:
        cluster.file.write_text(cluster.file.read_text().replace(f":{cluster.get_port(LOST_NODE)}", f":{NEW_PORT}"))
    cluster.start_nodes(LOST_NODE)
    time.sleep(2)  # The other nodes reload the cluster file.
    cluster.run_command("site", "recover", "2", "--from", "empty", "--accept-loss").check_returncode()
    if case.is_control:
        cluster.kill_nodes(LOST_NODE)

    old_host.start_nodes(LOST_NODE)
    time.sleep(RETURN_SECONDS)
    role = old_host.get_roles()[LOST_NODE]
    if role == "rolled_back":
        return "the old node has stopped"
    old_host.connect_client(2).execute_sql("INSERT INTO feeder VALUES (2, 1)")
    raise PromiseBroken(f"the old node has the role {role} after {RETURN_SECONDS} s, and has acknowledged a write")


run_case(check_old_node)

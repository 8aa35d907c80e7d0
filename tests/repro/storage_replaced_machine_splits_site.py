"""A replaced replica that still runs is fenced, and no committed entry is lost.

Trigger:  replica 0.2 moves to another address by the documented steps, and its old process keeps
          running. Later 0.1 restarts with the earlier cluster file, as after a rollback of its
          configuration. The link between 0.0 and 0.1 is then cut for two seconds. No disk fails.
Expected: 0.1 refuses the old process or that file, since the site has adopted the replacement.
Got:      0.0 with the new process, and 0.1 with the old one, are both majorities. Commits that the
          first pair acknowledged are missing afterwards.
Control:  0.1 restarts with the current file.
"""

import shutil
import threading
import time

from harness import FIRST_PORT, Case, PromiseBroken, run_case

SCHEMA = "CREATE TABLE t (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)"
SETTINGS = "preallocated_log_bytes = 4096\n[replication]\nmin_election_timeout_ms = 100\n"


def check_fencing(case: Case) -> str:
    cluster = case.create_cluster(site_count=1, settings=SETTINGS)
    current_file, earlier_file = cluster.file, cluster.root / "earlier.toml"
    shutil.copy(current_file, earlier_file)
    cluster.start_nodes((0, 0), (0, 1))
    cluster.file = earlier_file
    cluster.start_nodes((0, 2))
    cluster.file = current_file
    assert cluster.wait_until_healthy()
    cluster.run_command("transfer-leadership", "--site", "0", "--to", "0")

    text = current_file.read_text().replace(f":{FIRST_PORT + 2}", f":{FIRST_PORT + 100}")
    current_file.write_text(text)
    cluster.file = cluster.root / "new_machine.toml"
    cluster.file.write_text('data_directory = "new_machine"\n' + text)
    cluster.start_nodes((0, 2))
    cluster.file = current_file
    assert cluster.wait_until_healthy()

    cluster.kill_nodes((0, 1))
    cluster.file = current_file if case.is_control else earlier_file
    cluster.start_nodes((0, 1))
    cluster.file = current_file
    if not cluster.wait_until_healthy(10):
        return "0.1 does not rejoin with the earlier file"
    cluster.run_command("transfer-leadership", "--site", "0", "--to", "0").check_returncode()
    time.sleep(1)
    print(cluster.run_command("status").stdout)

    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    acknowledged_keys: set[int] = set()
    is_stopped = threading.Event()

    def insert_rows() -> None:
        key = 0
        while not is_stopped.is_set():
            key += 1
            try:
                client.execute_sql("INSERT INTO t VALUES (0, $1)", [key], timeout=1)
                acknowledged_keys.add(key)
            except case.firmdb.Error:
                pass

    writer = threading.Thread(target=insert_rows)
    writer.start()
    cluster.cut_links([(0, 0)], [(0, 1)])
    time.sleep(2)
    is_stopped.set()
    writer.join()
    cluster.repair_links()
    time.sleep(2)
    with cluster.connect_client() as reader:
        lost_keys = acknowledged_keys - {key for _, key in reader.scan_table("t")}
    summary = (
        f"{len(lost_keys)} of {len(acknowledged_keys)} acknowledged rows are lost; exited: {cluster.get_exited_nodes()}"
    )
    if lost_keys:
        raise PromiseBroken(summary)
    return summary


run_case(check_fencing)

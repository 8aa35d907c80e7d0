"""A connected client gets committed, aborted or refused, also while it reads a more critical large result.

Trigger: no fault. Over a 20 Mbit/s link, a client reads a result of 2 MB at criticality 10. Meanwhile it runs an UPDATE
that returns 50 KB, at criticality 8 and with a 300 ms timeout.
Expected: committed.
Got: outcome_unknown although it has committed: the returned rows wait behind the result.
Control: the read has criticality 5.
"""

import concurrent.futures
import subprocess
import time

from harness import Case, PromiseBroken, run_case

NETWORK = "[network]\nrtt_ms = [[0, 10], [10, 0]]\nbandwidth_mbps = 20\n"
SCHEMA = "CREATE TABLE item (site int, id int, note text, PRIMARY KEY (site, id)) WITH (site_column = site)"
READ = "SELECT repeat(note, 50000) FROM item WHERE site = 1 AND id > 0"
UPDATE = "UPDATE item SET note = 'y' WHERE site = 1 AND id = 0 RETURNING repeat(note, 50000)"


def check_update(case: Case) -> None:
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = case.create_cluster(site_count=2, replica_count=1, settings=NETWORK)
    # A client is at its home site's location, so this puts the link between it and its node.
    cluster.file.write_text(cluster.file.read_text().replace("location = 1", "location = 0"))
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    if not cluster.wait_until_healthy():
        raise TimeoutError("the cluster did not start")
    client = cluster.connect_client(1)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO item VALUES " + ", ".join(f"(1, {index}, 'x')" for index in range(41)))
    for _ in range(3):
        with concurrent.futures.ThreadPoolExecutor() as pool:
            pool.submit(client.execute_sql, READ, timeout=5, criticality=5 if case.is_control else 10)
            time.sleep(0.2)
            try:
                client.execute_sql(UPDATE, timeout=0.3, criticality=8)
            except case.firmdb.OutcomeUnknownError as error:
                raise PromiseBroken(str(error)) from error


run_case(check_update)

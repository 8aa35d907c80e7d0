"""Less critical work does not keep a critical call or a reading from its answer.

Trigger: no fault. A client reads 7 MB of retained changes over a 20 Mbit/s link, and meanwhile makes calls at
criticality 15 with a 300 ms timeout.
Expected: they commit, in about 12 ms as before.
Got: outcome_unknown for writes and deadline_missed for reads, until the stream has caught up.
Control: the stream starts at its end.
"""

import subprocess
import time

from harness import expect_equal, run_case

NETWORK = "[network]\nrtt_ms = [[0, 10], [10, 0]]\nbandwidth_mbps = 20\n"


def check_calls(case):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = case.create_cluster(site_count=2, replica_count=1, settings=NETWORK)
    # A client is at its home site's location, so this puts the link between it and its node.
    cluster.file.write_text(cluster.file.read_text().replace("location = 1", "location = 0"))
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    if not cluster.wait_until_healthy():
        raise TimeoutError("the cluster did not start")
    writer, client = cluster.connect_client(0), cluster.connect_client(1)
    writer.apply_definitions(
        "CREATE TABLE item (site int, id int, note text, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    for first in range(0, 8000, 1000):
        writer.execute_sql(
            f"DO $$ BEGIN FOR i IN {first}..{first + 999} LOOP "
            "INSERT INTO item VALUES (1, i, repeat('x', 850)); END LOOP; END $$"
        )
    client.follow_changes().close()
    time.sleep(0.5)
    failures = []
    with client.follow_changes(start_sequence=None if case.is_control else 0, raise_on_silence=False):
        for statement in 3 * ["UPDATE item SET note = '' WHERE site = 1 AND id = 1", "SELECT 1"]:
            try:
                client.execute_sql(statement, timeout=0.3, criticality=15, read_only=statement == "SELECT 1")
            except case.firmdb.Error as error:
                failures.append(type(error).__name__)
    expect_equal("errors of six calls", failures, [])


run_case(check_calls)

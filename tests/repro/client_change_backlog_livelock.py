"""A subscriber gets each retained record, or is told of silence.

Trigger: no fault. Over a 60 Mbit/s link with a 10 ms round trip, (a) a new client resumes a change stream that
has 2.5 MB of retained records, or (b) a running follower of a cursor meets a bulk load into a new table.
Expected: all 32,000 changes in about half a second.
Got: none, for good. is_live stays true, and the site fills the link with the same megabyte again and again.
Control: the client already knows the table.
"""

import subprocess
import time

from harness import expect_equal, run_case

ROW_COUNT = 32_000
NETWORK = "[network]\nrtt_ms = [[0, 10], [10, 0]]\nbandwidth_mbps = 60\n"


def count_changes(changes, max_count):
    with changes:
        return next((count for count in range(max_count) if changes.read_record(15) is None), max_count)


def check_streams(case):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = case.create_cluster(site_count=2, replica_count=1, settings=NETWORK)
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    if not cluster.wait_until_healthy():
        raise TimeoutError("the cluster did not start")
    writer = cluster.connect_client(1)

    def create_table(name):
        writer.apply_definitions(
            f"CREATE TABLE IF NOT EXISTS {name} (site int, id int, note text, PRIMARY KEY (site, id)) "
            "WITH (site_column = site)"
        )

    def insert_rows(name, row_count, text_bytes):
        for first in range(0, row_count, 1000):
            writer.execute_sql(
                f"DO $$ BEGIN FOR i IN {first}..{first + 999} LOOP "
                f"INSERT INTO {name} VALUES (1, i, repeat('x', {text_bytes})); END LOOP; END $$"
            )

    create_table("command")
    insert_rows("command", ROW_COUNT, 30)
    client = cluster.connect_client(0)
    if case.is_control:
        create_table("setting")
        client.follow_changes(1).close()
        time.sleep(0.5)
    counts = [count_changes(client.follow_changes(1, 0, raise_on_silence=False), ROW_COUNT)]
    time.sleep(1)

    changes = client.follow_changes(1, cursor="bay", raise_on_silence=False)
    time.sleep(0.5)
    create_table("setting")
    insert_rows("setting", 4000, 900)
    counts.append(count_changes(changes, 4000))
    expect_equal("changes received, with 15 s for each", counts, [ROW_COUNT, 4000])


run_case(check_streams)

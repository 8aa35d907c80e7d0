"""A subscriber gets each retained record.

Trigger: no fault. An actuator that knows the table resumes its cursor with a backlog of 3 MB over a 4 Mbit/s link.
Expected: all 40,000 changes in about 7 s.
Got: after the first megabyte it gets a few hundred a second, about 4% of the link, or none. A batch takes longer
than the 100 ms after which the client resubscribes, so the site keeps rewinding, and fills the link with
duplicates.
Control: 10 Mbit/s.
"""

import subprocess
import time

from harness import expect_equal, run_case

ROW_COUNT = 40_000


def check_catch_up(case):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = case.create_cluster(
        site_count=2,
        replica_count=1,
        settings=(f"[network]\nrtt_ms = [[0, 10], [10, 0]]\nbandwidth_mbps = {10 if case.is_control else 4}\n"),
    )
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    if not cluster.wait_until_healthy():
        raise TimeoutError("the cluster did not start")
    writer, actuator = cluster.connect_client(1), cluster.connect_client(0)
    writer.apply_definitions(
        "CREATE TABLE command (site int, id int, note text, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    actuator.follow_changes(1, cursor="bay").close()
    for first in range(0, ROW_COUNT, 1000):
        writer.execute_sql(
            f"DO $$ BEGIN FOR i IN {first}..{first + 999} LOOP "
            "INSERT INTO command VALUES (1, i, repeat('x', 30)); END LOOP; END $$"
        )
    time.sleep(0.5)
    count, end_time = 0, time.monotonic() + 25
    with actuator.follow_changes(1, cursor="bay", raise_on_silence=False) as changes:
        while count < ROW_COUNT and time.monotonic() < end_time:
            count += changes.read_record(0.5) is not None
    expect_equal("changes received in 25 s", count, ROW_COUNT)


run_case(check_catch_up)

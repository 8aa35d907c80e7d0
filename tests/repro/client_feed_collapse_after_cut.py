"""Sensor updates do not starve, and a feed recovers from a short outage.

Trigger: a feed uses 40% of a 30 Mbit/s link for a table with valid_for = 10 s. The link is cut once, for 3 s.
Expected: the link carries the backlog in about 2 s, and readings are then acknowledged within a round trip again.
Got: the client queues a new copy of every outstanding request each 400 ms, so the link stays full of duplicates for
as long as the feed runs. Readings from 10 to 15 s after the repair wait for seconds, and most expire
unacknowledged.
Control: no cut.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from harness import FIRST_PORT, PromiseBroken, run_case

NETWORK = "[network]\nrtt_ms = [[0, 10], [10, 0]]\nbandwidth_mbps = 30\n"
CALLS_PER_SECOND, ROWS_PER_CALL = 25, 200


def check_feed(case):
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster = case.create_cluster(site_count=2, replica_count=1, settings=NETWORK)
    # A client is at its home site's location, so this puts the link between it and its node.
    cluster.file.write_text(cluster.file.read_text().replace("location = 1", "location = 0"))
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    if not cluster.wait_until_healthy():
        raise TimeoutError("the cluster did not start")
    client = cluster.connect_client(1)
    client.apply_definitions("""CREATE TABLE flow (site int, id int, note text, at timestamptz, PRIMARY KEY (site, id))
                                WITH (site_column = site, time_column = at, valid_for = '10 s')""")

    def cut_link():
        subprocess.run(
            ["nft", "-f", "-"],
            text=True,
            check=True,
            input=f"""
            add table inet cuts
            add chain inet cuts input {{ type filter hook input priority 0; }}
            add rule inet cuts input udp dport {FIRST_PORT + 1} udp sport != {FIRST_PORT} drop
        """,
        )
        time.sleep(3)
        cluster.repair_links()

    def publish_rows(call_index):
        first_id, now = call_index % CALLS_PER_SECOND * ROWS_PER_CALL, datetime.now(UTC)
        try:
            client.publish_readings("flow", [(1, first_id + index, "x" * 250, now) for index in range(ROWS_PER_CALL)])
        except case.firmdb.PublishError:
            return None
        return (datetime.now(UTC) - now).total_seconds()

    calls, start_time = [], time.monotonic()
    with ThreadPoolExecutor(12 * CALLS_PER_SECOND) as pool:
        for call_index in range(30 * CALLS_PER_SECOND):
            time.sleep(max(0.0, start_time + call_index / CALLS_PER_SECOND - time.monotonic()))
            calls.append(pool.submit(publish_rows, call_index))
            if call_index == 2 * CALLS_PER_SECOND and not case.is_control:
                pool.submit(cut_link)
    delays = [call.result() for call in calls[15 * CALLS_PER_SECOND : 20 * CALLS_PER_SECOND]]
    slow_count = sum(delay is not None and delay > 2 for delay in delays)
    if delays.count(None) + slow_count > len(delays) / 4:
        raise PromiseBroken(
            f"of {len(delays)} calls 10 to 15 s after the repair, {delays.count(None)} failed "
            f"and {slow_count} more took over 2 s"
        )


run_case(check_feed)

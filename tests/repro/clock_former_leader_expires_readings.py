"""A replica that lost its leadership at a forward clock step expires all readings when it is elected again.

A failover must expire nothing, unless the new leader was paused across a forward step and its correction.
Needs libfaketime.
Trigger:  the clocks step forward by 1 s, one after the other, and are not corrected. At the leader's step both
          followers stall for 1 s, and it is then cut off for 1 s. So another replica leads, and logs the step.
          Seconds later a reading is published, and leadership returns to the first leader, which was never paused.
Expected: that reading, with valid_for = '1h', stays fresh.
Got:      it "has expired with a restart of its site". No process has restarted.
Control:  the same stall and cut, one second after the step.
"""

import signal
import time
from datetime import UTC, datetime
from pathlib import Path

from harness import Case, Node, PromiseBroken, run_case

ROUND_COUNT = 3
SCHEMA = """CREATE TABLE position (site integer PRIMARY KEY, tap integer, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '1h')"""


def check_reading(case: Case) -> None:
    cluster = case.create_cluster(site_count=1, settings="[replication]\nmin_election_timeout_ms = 100\n")

    def set_offset(node: Node, seconds: int) -> None:
        (cluster.root / "next_offset").write_text(f"+{seconds}\n")
        (cluster.root / "next_offset").rename(cluster.root / f"offset{node[1]}")

    for node in cluster.nodes:
        set_offset(node, 0)
        environment = {
            "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
            "FAKETIME_TIMESTAMP_FILE": str(cluster.root / f"offset{node[1]}"),
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "NO_FAKE_STAT": "1",
        }
        cluster.start_nodes(node, environment=environment)
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    for offset_seconds in range(1, ROUND_COUNT + 1):
        leader = cluster.find_leader(0)
        followers = [node for node in cluster.nodes if node != leader]
        set_offset(followers[0], offset_seconds)
        time.sleep(1)
        if case.is_control:
            set_offset(leader, offset_seconds)
            time.sleep(1)
        cluster.signal_nodes(signal.SIGSTOP, *followers)
        set_offset(leader, offset_seconds)
        set_offset(followers[1], offset_seconds)
        time.sleep(1)
        cluster.cut_links([leader], followers)
        cluster.signal_nodes(signal.SIGCONT, *followers)
        time.sleep(1)
        cluster.repair_links()
        assert cluster.wait_until_healthy()
        time.sleep(2)
        client.publish_readings("position", [(0, 7, datetime.now(UTC))])
        assert client.execute_sql("SELECT tap FROM position", timeout=5).rows == [(7,)]
        cluster.run_command("transfer-leadership", "--site", "0", "--to", str(leader[1])).check_returncode()
        time.sleep(0.5)
        try:
            client.execute_sql("SELECT tap FROM position", timeout=2)
        except case.firmdb.StaleReadingError as error:
            raise PromiseBroken(f"after step {offset_seconds}: {error}") from None


run_case(check_reading)

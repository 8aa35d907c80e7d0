"""Once a site's clocks have stepped back, a later rolling restart expires all of its readings.

A failover or a rolling restart must expire nothing. Needs libfaketime.
Trigger: all clocks step back by 1 s, as at a leap second. Seconds later, one follower restarts.
As soon as `firmdb status` calls it a follower, it takes over, as in a rolling restart.
With the argument `stop_leader`, the leader restarts next and selects its successor itself.
Expected: a reading that was published after the step, with valid_for = '1h', stays fresh.
Got: it "has expired with a restart of its site", although two replicas ran throughout.
Control: the clocks never step.
"""

import signal
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from harness import Case, PromiseBroken, run_case, wait_until

ROUND_COUNT = 4


def check_reading(case: Case) -> None:
    cluster = case.create_cluster(site_count=1)
    offset_file = cluster.root / "offset"
    offset_file.write_text("+0\n")
    environment = {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(offset_file),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }
    cluster.start_nodes(*cluster.nodes, environment=environment)
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    client.apply_definitions(
        "CREATE TABLE position (site integer PRIMARY KEY, tap integer, sampled_at timestamptz) "
        "WITH (site_column = site, time_column = sampled_at, valid_for = '1h')"
    )
    if not case.is_control:
        (cluster.root / "next_offset").write_text("-1\n")
        (cluster.root / "next_offset").rename(offset_file)
    time.sleep(5)
    client.publish_readings("position", [(0, 7, datetime.now(UTC) - timedelta(seconds=2))])
    for round_index in range(ROUND_COUNT):
        assert client.execute_sql("SELECT tap FROM position").rows == [(7,)]
        leader = cluster.find_leader(0)
        node = next(node for node in cluster.nodes if node != leader)
        cluster.kill_nodes(node, signal_number=signal.SIGTERM)
        cluster.start_nodes(node, environment=environment)
        assert wait_until(lambda node=node: cluster.get_roles().get(node) == "follower", 30)
        if "stop_leader" in case.arguments:
            cluster.kill_nodes(leader, signal_number=signal.SIGTERM)
            cluster.start_nodes(leader, environment=environment)
            assert cluster.wait_until_healthy()
        else:
            cluster.run_command("transfer-leadership", "--site", "0", "--to", str(node[1]))
        time.sleep(1)
        try:
            client.execute_sql("SELECT tap FROM position", timeout=1)
        except case.firmdb.StaleReadingError as error:
            raise PromiseBroken(f"after restart {round_index + 1}: {error}") from None


run_case(check_reading)

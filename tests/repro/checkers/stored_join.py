"""Calls the stored procedure `count_frames` of `schema` before and after an upgrade."""

import os
import signal
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from harness import Case, PromiseBroken


def check_join(case: Case, schema: str) -> str:
    cluster = case.create_cluster(site_count=1, replica_count=1)
    cluster.build = Path(os.environ["FIRMDB_RELEASE_BUILD"])
    cluster.start_nodes((0, 0))
    assert cluster.wait_until_healthy()
    client = cluster.connect_client()
    client.apply_definitions(schema)
    client.execute_sql("INSERT INTO monitored VALUES (0, 1)")

    def publish_frames(batch_count, batch_size):
        for _ in range(batch_count):
            time.sleep(0.05)
            now = datetime.now(UTC)
            times = [now - timedelta(microseconds=50 * index) for index in reversed(range(batch_size))]
            client.publish_readings("angle", [(0, bus, 1.0, sampled_at) for sampled_at in times for bus in (0, 1)])

    def count_frames():
        publish_frames(10, 1)
        start = datetime.now(UTC) - timedelta(seconds=0.2)
        try:
            return client.execute_sql("CALL count_frames($1, NULL)", [start]).rows[0][0]
        except case.firmdb.Error as error:
            return error.reason

    # 21,000 frames are 7 minutes of a stream of 50 Hz.
    publish_frames(42, 500)
    before = count_frames()
    assert isinstance(before, int), before
    cluster.kill_nodes((0, 0), signal_number=signal.SIGTERM)
    cluster.build = cluster.build if case.is_control else case.build
    cluster.start_nodes((0, 0))
    assert cluster.wait_until_healthy()
    after = count_frames()
    if isinstance(before, int) != isinstance(after, int):
        raise PromiseBroken(f"the stored procedure gave {before!r} before the upgrade, and {after!r} after it")
    return f"{before!r} before the restart, and {after!r} after it"

"""docs/python.md: with an unreachable site, a feed continues "at its full rate". A site on empty disks refuses clients.

Trigger:  a feed at site 0 publishes the sensors of sites 0 and 2, ten times a second. Site 2 is lost, and its new nodes
          start on empty directories, which is step 2 of a recovery.
Expected: the rows of site 2 fail at once, as they did while it was down, and site 0 gets every sample.
Got:      the empty nodes neither answer nor count as unreachable, so each call blocks for `valid_for`, at most 10 s.
          Until the recovery has ended, the healthy site gets a sample only when its last one has expired.
Control:  the new nodes are not started.
"""

import contextlib
import threading
import time
from datetime import UTC, datetime

from checkers.cluster_support import ShardedCluster
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = """CREATE TABLE flow (site int, line int, mw float8, at timestamptz, PRIMARY KEY (site, line))
WITH (site_column = site, time_column = at, valid_for = '2 s')"""
MEASURED_SECONDS = 12
MIN_CALL_COUNT = 30


def check_feed(case: Case) -> str:
    cluster = ShardedCluster(case, [1, 1, 1], [1, 1, 1])
    cluster.start_all()
    feed = cluster.connect_client(0)
    feed.apply_definitions(SCHEMA)
    call_seconds = []

    def publish_readings() -> None:
        while True:
            start_time = time.monotonic()
            with contextlib.suppress(case.firmdb.PublishError):
                feed.publish_readings("flow", [(site, 7, 500.0, datetime.now(UTC)) for site in (0, 2)])
            call_seconds.append(time.monotonic() - start_time)
            time.sleep(0.1)

    threading.Thread(target=publish_readings, daemon=True).start()
    time.sleep(2)
    cluster.destroy_nodes("2.0")
    time.sleep(4)
    if not case.is_control:
        cluster.start_nodes("2.0")
        assert wait_until(lambda: "empty disks" in str(cluster.get_status()["nodes"]["2.0"].get("warnings")), 20)

    call_seconds.clear()
    time.sleep(MEASURED_SECONDS)
    summary = f"{len(call_seconds)} samples in {MEASURED_SECONDS} s; longest call: {max(call_seconds):.1f} s"
    if len(call_seconds) < MIN_CALL_COUNT:
        raise PromiseBroken(summary)
    return summary


run_case(check_feed)

"""A feed continues at full rate while a site is down, and a rejected row does not affect the others.

Trigger: the feed's home site is down, and one of its calls has one row with too many values.
Expected: that row is rejected, and rows for the healthy site 1 are accepted as before.
Got: every call for that table waits for the home's catalog for request_timeout, and all its rows are then rejected.
Control: the bad row has too few values.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from harness import PromiseBroken, run_case


def check_feed(case):
    cluster = case.start_cluster(site_count=3, replica_count=1)
    feed = cluster.connect_client(2)
    feed.apply_definitions("""CREATE TABLE flow (site int, id int, at timestamptz, PRIMARY KEY (site, id))
                              WITH (site_column = site, time_column = at, valid_for = '2 s')""")
    feed.publish_readings("flow", [(1, 1, datetime.now(UTC))])
    cluster.kill_nodes((2, 0))
    time.sleep(1.5)
    feed.publish_readings("flow", [(1, 1, datetime.now(UTC))])
    ThreadPoolExecutor().submit(
        feed.publish_readings, "flow", [(1, 2) if case.is_control else (1, 2, datetime.now(UTC), 0)]
    )
    time.sleep(0.1)
    start_time = time.monotonic()
    try:
        feed.publish_readings("flow", [(1, 1, datetime.now(UTC))])
    except case.firmdb.PublishError as error:
        raise PromiseBroken(
            f"a valid row for site 1 failed after {time.monotonic() - start_time:.1f} s: {error}"
        ) from None


run_case(check_feed)

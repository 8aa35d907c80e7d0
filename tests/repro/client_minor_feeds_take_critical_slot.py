"""The brief: overload refuses the lowest criticality first. docs/operations.md: restarting one replica at a time stops
no commits.

Trigger:  more clients want to use a site than `max_client_count` (8 here). A client that calls trips at criticality 15
          was the first, and some feeds are refused. An operator restarts the replicas in turn.
Expected: the trips keep committing.
Got:      a restarted replica accepts whichever clients arrive first. While it leads, every trip is refused.
Control:  there are fewer feeds than the limit.
"""

import contextlib
import signal
import threading
import time
from collections import Counter
from datetime import UTC, datetime

from checkers.client_support import LONG_TIMEOUTS
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE breaker (site int PRIMARY KEY, trip_count int) WITH (site_column = site);
CREATE TABLE flow (site int, line int, sampled_at timestamptz, PRIMARY KEY (site, line))
WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
"""
ROUND_COUNT = 6


def check_trips(case: Case) -> str:
    cluster = case.start_cluster(settings="[engine]\nmax_client_count = 8\n" + LONG_TIMEOUTS)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, 0)", criticality=15)

    def publish_samples(feed, line: int) -> None:
        while True:
            with contextlib.suppress(case.firmdb.Error):
                feed.publish_readings("flow", [(0, line, datetime.now(UTC))])
            time.sleep(0.05)

    for line in range(6 if case.is_control else 14):
        feed = cluster.connect_client(1 + line % 2)
        threading.Thread(target=publish_samples, args=(feed, line), daemon=True).start()
    time.sleep(1)
    results: Counter[str] = Counter()
    for node in cluster.get_site_nodes(0) * ROUND_COUNT:
        cluster.kill_nodes(node, signal_number=signal.SIGTERM)
        cluster.start_nodes(node)
        time.sleep(2.5)  # `firmdb status` cannot connect at the limit.
        try:
            client.execute_sql("UPDATE breaker SET trip_count = trip_count + 1 WHERE site = 0", criticality=15)
            results["committed"] += 1
        except case.firmdb.Error as error:
            if "max_client_count" in str(error):
                raise PromiseBroken(f"after {results.total() + 1} restarts: {error!r}") from error
            results[error.reason] += 1
    assert results["committed"] > 0.8 * results.total(), results
    return f"{dict(results)}"


run_case(check_trips)

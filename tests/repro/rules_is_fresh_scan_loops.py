"""`is_fresh` skips only readings that have expired, or would before their reader could commit.

Trigger: 10,000 sensors report in turn, each every 2.2 s, with `valid_for = '2s'`. So about 9,000 are fresh at every
instant. A query counts the fresh ones.
Expected: about 9,000, within milliseconds.
Got: during each background run another reading comes near its expiry, so the query runs again on the same rows.
It does so until nearly all have expired, and commits after 2 s with a count near 0.
Control: each sensor reports every 1.1 s.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

from harness import Case, PromiseBroken, run_case

SENSOR_COUNT = 10_000
SCHEMA = """CREATE TABLE meter (site integer, id integer, kw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');"""


def check_counts(case: Case) -> str:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    interval, start = timedelta(seconds=1.1 if case.is_control else 2.2) / SENSOR_COUNT, datetime.now(UTC)

    def count_sensors() -> list[tuple[int, float]]:
        time.sleep(2.5)
        results = []
        for _ in range(4):
            started_at = time.monotonic()
            with contextlib.suppress(case.firmdb.AbortedError):
                [(count,)] = client.execute_sql(
                    "SELECT count(*) FROM meter WHERE is_fresh(sampled_at)", criticality=15
                ).rows
                results.append((count, round(time.monotonic() - started_at, 2)))
        return results

    with ThreadPoolExecutor() as pool:
        task, published_count = pool.submit(count_sensors), 0
        while not task.done():
            due_count = (datetime.now(UTC) - start) // interval
            assert due_count - published_count < SENSOR_COUNT / 3, "the feed was late"
            client.publish_readings(
                "meter",
                [
                    (0, index % SENSOR_COUNT, 1.0, start + index * interval)
                    for index in range(published_count, due_count)
                ],
            )
            published_count = due_count
            time.sleep(0.01)
    summary = f"(count, seconds): {task.result()}"
    if any(count < SENSOR_COUNT / 3 for count, _ in task.result()):
        raise PromiseBroken(summary)
    return summary


run_case(check_counts)

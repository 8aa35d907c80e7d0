#!/usr/bin/python3
"""Times queries of a table's history, on a running, empty cluster of at least two sites.

Usage: measure_history.py CLUSTER_FILE CONNECTION_STRING. journal/history.md has the results.
"""

import sys
import time
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from functools import partial
from statistics import median

import psycopg

import firmdb

SCHEMA = """
CREATE TABLE pmu (site int, id int, hz float8, at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = at, valid_for = '1h', history = '2h')
"""
PERIOD = timedelta(milliseconds=10)
# Sensor 0 has the long history, and the others the short one.
LONG_FRAME_COUNT = 200_000
SHORT_FRAME_COUNT = 600
SENSOR_COUNT = 200
REPEAT_COUNT = 41
# A name, a query, and how many frames before the newest one its parameter is.
AVERAGE = "SELECT avg(hz) FROM pmu_history WHERE site = 1 AND "
QUERIES = (
    ("latest reading", "SELECT hz FROM pmu WHERE site = 1 AND id = 0 AND at = {}", 0),
    ("newest frame", AVERAGE + "id = 0 AND at = {}", 0),
    ("oldest of 200,000 frames", AVERAGE + "id = 0 AND at = {}", LONG_FRAME_COUNT - 1),
    (
        "last sample before a time",
        "SELECT hz FROM pmu_history WHERE site = 1 AND id = 0 AND at < {} ORDER BY at DESC LIMIT 1",
        LONG_FRAME_COUNT // 2,
    ),
    ("average of 60", AVERAGE + "id = 0 AND at > {}", 60),
    ("average of 600", AVERAGE + "id = 0 AND at > {}", 600),
    ("average of 18,000", AVERAGE + "id = 0 AND at > {}", 18_000),
    ("18,000 rows", "SELECT * FROM pmu_history WHERE site = 1 AND id = 0 AND at > {}", 18_000),
    ("newest frame of 200 sensors", AVERAGE + "at = {}", 0),
    ("old frame of 200 sensors", AVERAGE + "at = {}", 500),
    (
        "join of 2 x 600 on time",
        "SELECT avg(a.hz - b.hz) FROM pmu_history a JOIN pmu_history b USING (site, at) "
        "WHERE site = 1 AND a.id = 0 AND b.id = 1 AND a.at > {}",
        600,
    ),
)


def publish_frames(client: firmdb.Client, end_time: datetime) -> None:
    rows = [
        (1, sensor, 60.0, end_time - age * PERIOD)
        for age in reversed(range(LONG_FRAME_COUNT))
        for sensor in range(SENSOR_COUNT if age < SHORT_FRAME_COUNT else 1)
    ]
    for start in range(0, len(rows), 1000):
        client.publish_readings("pmu", rows[start : start + 1000])


def measure_median_ms(run_query: Callable[[], object]) -> float:
    durations = []
    for _ in range(REPEAT_COUNT):
        started_at = time.perf_counter()
        run_query()
        durations.append(time.perf_counter() - started_at)
    return median(durations) * 1000


def main() -> None:
    cluster_file, connection_string = sys.argv[1:]
    with (
        firmdb.Client(cluster_file, site=1) as client,
        psycopg.connect(connection_string, autocommit=True) as connection,
    ):
        client.apply_definitions(SCHEMA)
        end_time = datetime.now(UTC)
        publish_frames(client, end_time)
        print(f"{'median ms':30}{'Python':>10}{'gateway':>10}")
        for name, query, age in QUERIES:
            values = [end_time - age * PERIOD]
            python_ms = measure_median_ms(partial(client.execute_sql, query.format("$1"), values))
            gateway_ms = measure_median_ms(partial(connection.execute, query.format("%s"), values))
            print(f"{name:30}{python_ms:10.2f}{gateway_ms:10.2f}")


if __name__ == "__main__":
    main()

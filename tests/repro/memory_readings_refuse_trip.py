"""Readings fill the budget of old versions, and trips of criticality 15 are then refused with `overload`.

Trigger: row_memory_limit_bytes is 64 MiB. Recorders publish waveforms of 29 KB as readings.
A transaction of criticality 15 updates one breaker whose row has 300 bytes.
Expected: the trips commit.
Got: the versions of readings count against the budget, but nothing sheds readings for it.
Control: the breaker's row has 100 bytes.
"""

import collections
import datetime
import threading
import time

from harness import PromiseBroken, run_case

SCHEMA = """
CREATE TABLE waveform (site integer, id integer, sampled_at timestamptz, samples text, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE breaker (site integer, id integer, trip_count bigint, description text, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET trip_count = trip_count + 1 WHERE site = 0 AND id = 1;
END $$;
"""
SENSOR_COUNT = 30
SAMPLE_BYTES = 29_000


def check_trips(case):
    cluster = case.start_cluster(site_count=1, settings=f"[engine]\nrow_memory_limit_bytes = {64 << 20}\n")
    client, trip_client = cluster.connect_client(), cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, 1, 0, repeat('x', $1))", [100 if case.is_control else 300])
    end_time = time.monotonic() + 8
    trips, readings = collections.Counter(), collections.Counter()

    def publish_waveforms(first_id):
        while time.monotonic() < end_time:
            now = datetime.datetime.now(datetime.UTC)
            try:
                client.publish_readings(
                    "waveform", [(0, first_id + index, now, "x" * SAMPLE_BYTES) for index in range(SENSOR_COUNT)]
                )
                readings["accepted"] += SENSOR_COUNT
            except case.firmdb.Error:
                readings["failed"] += SENSOR_COUNT

    threads = [threading.Thread(target=publish_waveforms, args=(index * SENSOR_COUNT,)) for index in range(3)]
    for thread in threads:
        thread.start()
    while time.monotonic() < end_time:
        try:
            trip_client.call_procedure("trip", timeout=2, criticality=15)
            trips["committed"] += 1
        except case.firmdb.Error as error:
            trips[error.reason] += 1
        time.sleep(0.02)
    for thread in threads:
        thread.join()
    summary = f"criticality 15: {dict(trips)}; readings in 8 s: {dict(readings)}"
    if trips["overload"]:
        raise PromiseBroken(summary)
    return summary


run_case(check_trips)

"""Skipping a storm's firings stays cheap although their arguments are long.

    stress_skipped_arguments_starve_readings.py [ARGUMENT_BYTES]

Trigger:  3,000 sensors cross the thresholds of 8 rules of criticality 0 at every other sample, at most 5 times a
          second. Each rule has its own procedure, and passes it a text of 100 KB. There is no fault.
Expected: the site skips those firings, stores the readings, and commits the criticality-15 trips of other sensors.
Got:      each skip evaluates and logs its arguments. Hardly a reading of the storm is acknowledged.
Control:  the text has 30 bytes.
"""

import contextlib
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from harness import PromiseBroken, run_case

SENSOR_COUNT, RULE_COUNT, TRIP_COUNT = 3000, 8, 80
TABLE = """CREATE TABLE {} (site int, id int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');"""
SCHEMA = """
CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE trip_line(p_id int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO command VALUES (0, p_id); END $$;
CREATE RULE trip AS ON UPDATE TO relay WHERE NEW.mw > 100
DO ALSO SELECT trigger_transaction(trip_line(NEW.id), criticality => 15, deadline => '300ms');
"""
MINOR_RULE = """CREATE PROCEDURE report_{0}(p_report text) LANGUAGE plpgsql AS $$ BEGIN END $$;
CREATE RULE level_{0} AS ON UPDATE TO flow WHERE NEW.mw > 100 + {0}
DO ALSO SELECT trigger_transaction(report_{0}(repeat('x', {1} + NEW.id % 2)), criticality => 0);"""


def check_storm(case):
    argument_bytes = 30 if case.is_control else int(case.arguments[0]) if case.arguments else 100_000
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client, feed = cluster.connect_client(), cluster.connect_client()
    rules = "".join(MINOR_RULE.format(index, argument_bytes) for index in range(RULE_COUNT))
    client.apply_definitions(TABLE.format("flow") + TABLE.format("relay") + SCHEMA + rules)
    counts, end_time = Counter(), time.monotonic() + TRIP_COUNT / 10

    def publish_flows():
        mw = 0.0
        while time.monotonic() < end_time:
            mw, now = 500.0 - mw, datetime.now(UTC)
            try:
                result = feed.publish_readings("flow", [(0, sensor, mw, now) for sensor in range(SENSOR_COUNT)])
            except case.firmdb.PublishError as error:
                result = error.result
            counts.update(sent=SENSOR_COUNT, accepted=result.accepted_count)
            time.sleep(0.2)

    def publish_fault(relay):
        with contextlib.suppress(case.firmdb.PublishError):
            client.publish_readings("relay", [(0, relay, 500.0, datetime.now(UTC))])

    with ThreadPoolExecutor(16) as pool:
        storm = pool.submit(publish_flows)
        for relay in range(TRIP_COUNT):
            pool.submit(publish_fault, relay)
            time.sleep(0.1)
        storm.result()
    time.sleep(2)
    trip_count = client.execute_sql("SELECT count(*) FROM command", timeout=30, criticality=15).rows[0][0]
    accepted_share = counts["accepted"] / counts["sent"]
    summary = f"{accepted_share:.0%} of the readings accepted; {trip_count} of {TRIP_COUNT} critical trips committed"
    if accepted_share < 0.5 or trip_count < 0.9 * TRIP_COUNT:
        raise PromiseBroken(summary)
    return summary


run_case(check_storm)

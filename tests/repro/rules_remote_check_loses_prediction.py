"""A rule's check at another site has its child prepared while it waits for readings.

Trigger: no fault. Sites are 40 ms apart. A sample at site 0 fires a check with `site => 1`, which reads a sensor of
site 2 and triggers a trip at sites 1 and 2.
Expected: the trips commit after about 112 ms, within their deadline of 200 ms.
Got: all are refused. A remote firing now has options, which turn the prediction off and so cost a round trip.
Control: the sample is at site 1.
"""

import statistics
import time
from collections import Counter
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

NETWORK = "[network]\nrtt_ms = [[0, 40, 40], [40, 0, 40], [40, 40, 0]]\n"
SCHEMA = """
CREATE TABLE sensor (site int PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '60s');
CREATE TABLE feeder (site int PRIMARY KEY, trip_count bigint) WITH (site_column = site);
CREATE PROCEDURE trip_feeders() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET trip_count = trip_count + 1 WHERE site IN (1, 2);
END $$;
CREATE PROCEDURE check_line() LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT mw FROM sensor WHERE site = 2) > 0 THEN PERFORM trigger_transaction(trip_feeders()); END IF;
END $$;
CREATE RULE overload AS ON UPDATE TO sensor WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(check_line(), site => 1, criticality => 15, deadline => '%sms', repeat => '1us');
"""
SAMPLE_COUNT = 20


def check_trips(case: Case) -> str:
    cluster = case.create_cluster(replica_count=1, settings=NETWORK)
    cluster.spawn_command("up", "up", "--gateway-port", "0", "--dashboard-port", "0")
    if not cluster.wait_until_healthy():
        raise TimeoutError("the cluster did not start")
    sensor_site = 1 if case.is_control else 0
    client = cluster.connect_client(sensor_site)
    client.apply_definitions(SCHEMA % (case.arguments or [200])[0])
    client.execute_sql("INSERT INTO feeder VALUES (1, 0), (2, 0)", timeout=5)
    client.publish_readings("sensor", [(2, 5.0, datetime.now(UTC))])
    stream = client.follow_outcomes(site=1, raise_on_silence=False)
    time.sleep(1)
    for _ in range(SAMPLE_COUNT):
        client.publish_readings("sensor", [(sensor_site, 1200.0, datetime.now(UTC))])
        time.sleep(0.4)
    trips = [outcome for outcome in iter(lambda: stream.read_record(0.5), None) if outcome.procedure == "trip_feeders"]
    results = Counter(trip.status for trip in trips)
    latency_ms = statistics.median((trip.decided_at - trip.event_time).total_seconds() * 1000 for trip in trips)
    summary = f"{dict(results)}; median latency {latency_ms:.0f} ms"
    if results["committed"] < SAMPLE_COUNT / 2:
        raise PromiseBroken(summary)
    return summary


run_case(check_trips)

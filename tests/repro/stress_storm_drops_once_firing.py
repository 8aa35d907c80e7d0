"""An accepted reading fires a `once` rule, and the firing has an outcome, also in a storm.

Trigger: 3,300 sensors at site 0 fire 30 rules each. Each relay of that site exceeds a threshold for one sample, which
satisfies two `once` rules of the storm's criticality: a report, and a trip that runs at the idle site 1.
Expected: each accepted sample fires the trip. Site 1 has no reason to refuse it.
Got: site 0 skips the trip, which has no outcome and runs no contingency.
Control: the report's threshold is higher, so the trip is the sample's only new episode.
"""

import contextlib
import threading
import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SENSOR_COUNT = 3300
SENSORS_PER_FEED = 550
STORM_SECONDS = 5
SCHEMA = """
CREATE TABLE flow (site integer, id integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE relay (site integer, id integer, amperes float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE trip (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE open_breaker(p_id integer) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO trip VALUES (1, p_id); END $$;
CREATE PROCEDURE report_event(p_id integer) LANGUAGE plpgsql AS $$ BEGIN END $$;
CREATE PROCEDURE check_line(p_id integer) LANGUAGE plpgsql AS $$ DECLARE flow_mw float8; BEGIN
    SELECT mw INTO flow_mw FROM flow WHERE site = 0 AND id = p_id;
    IF flow_mw > 5000 THEN CALL open_breaker(-p_id); END IF;
END $$;
CREATE RULE alarm AS ON UPDATE TO relay WHERE NEW.amperes > {threshold} DO ALSO SELECT
    trigger_transaction(report_event(NEW.id), repeat => 'once');
CREATE RULE overcurrent AS ON UPDATE TO relay WHERE NEW.amperes > 100 DO ALSO SELECT
    trigger_transaction(open_breaker(NEW.id), site => 1, repeat => 'once');
"""
STORM_RULE = """CREATE RULE level{0} AS ON UPDATE TO flow WHERE NEW.mw > {0} DO ALSO SELECT
    trigger_transaction(check_line(NEW.id));"""


def check_firings(case: Case) -> str:
    cluster = case.start_cluster(site_count=2, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(
        SCHEMA.format(threshold=5000 if case.is_control else 50) + "".join(map(STORM_RULE.format, range(900, 930)))
    )
    feeds = {first_id: cluster.connect_client() for first_id in range(0, SENSOR_COUNT, SENSORS_PER_FEED)}
    end_time = time.monotonic() + STORM_SECONDS

    def run_feed(first_id: int) -> None:
        while (start_time := time.monotonic()) < end_time:
            now = datetime.now(UTC)
            with contextlib.suppress(case.firmdb.PublishError):
                feeds[first_id].publish_readings(
                    "flow", [(0, first_id + n, 2000.0, now) for n in range(SENSORS_PER_FEED)]
                )
            time.sleep(max(0, start_time + 0.2 - time.monotonic()))

    threads = [threading.Thread(target=run_feed, args=(first_id,)) for first_id in feeds]
    for thread in threads:
        thread.start()
    accepted_count = relay_id = 0
    while time.monotonic() < end_time - 0.5:
        relay_id += 1
        with contextlib.suppress(case.firmdb.PublishError):
            accepted_count += client.publish_readings("relay", [(0, relay_id, 900.0, datetime.now(UTC))]).accepted_count
            client.publish_readings("relay", [(0, relay_id, 10.0, datetime.now(UTC))])
        time.sleep(0.03)
    for thread in threads:
        thread.join()
    time.sleep(3)
    options = {"timeout": 30, "criticality": 15}
    trip_count = client.execute_sql("SELECT count(*) FROM trip WHERE site = 1", **options).rows[0][0]
    outcome_count = client.execute_sql(
        "SELECT count(*) FROM firmdb_transactions WHERE site = 1 AND rule_name = 'overcurrent'", **options
    ).rows[0][0]
    summary = f"{accepted_count} accepted overcurrent samples, {outcome_count} outcomes, {trip_count} trips"
    if outcome_count < accepted_count:
        raise PromiseBroken(summary)
    return summary


run_case(check_firings)

"""A rule that fires rarely commits during a storm of its own criticality on its table.

Trigger:  one feed publishes 40,000 readings a second that fire a slow check of criticality 12. Ten more a second fire
          a trip of criticality 12. A client's calls keep the top class at 15.
          `other_table`: the table's checks have criticality 1, and those of a second table have 12.
Expected: at least 90% of the trips commit, because the site skips only frequent rules.
Got:      the table is throttled, so the trips' readings are refused, or wait until their deadline has passed.
Control:  all checks have criticality 1.
"""

import contextlib
import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

READINGS_PER_SECOND = 40_000
ROWS_PER_PUBLISH = 200
PUBLISHES_PER_TRIP = 20
SENSOR_COUNT = 10_000
TRIP_COUNT = 50
SCHEMA = """
CREATE TABLE trip (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE open_breaker(p_id integer) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO trip VALUES (0, p_id); END $$;
CREATE PROCEDURE check_line() LANGUAGE plpgsql AS $$ DECLARE total integer := 0; BEGIN
    FOR step IN 1..1000 LOOP total := total + step; END LOOP;
END $$;
"""
STORM_TABLE = """
CREATE TABLE {table} (site integer, id integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE RULE {table}_storm AS ON UPDATE TO {table} WHERE NEW.mw < 2000 DO ALSO SELECT
    trigger_transaction(check_line(), criticality => {criticality}, deadline => '300ms', repeat => '1ms');
"""
TRIP_RULE = """CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 5000 DO ALSO SELECT
    trigger_transaction(open_breaker(NEW.id), criticality => 12, deadline => '300ms', repeat => 'once');"""


def check_trips(case: Case) -> str:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    storm_criticality = 1 if case.is_control else 12
    criticalities = {"flow": storm_criticality}
    if "other_table" in case.arguments:
        criticalities = {"flow": 1, "voltage": storm_criticality}
    tables = (STORM_TABLE.format(table=table, criticality=value) for table, value in criticalities.items())
    client.apply_definitions(SCHEMA + "".join(tables) + TRIP_RULE)
    feeds = {table: cluster.connect_client() for table in criticalities}
    start_time = time.monotonic()
    for index in range(TRIP_COUNT * PUBLISHES_PER_TRIP):
        has_trip = index % PUBLISHES_PER_TRIP == 0
        if has_trip:
            client.call_procedure("check_line", criticality=15)
        time.sleep(max(0, start_time + index * ROWS_PER_PUBLISH / READINGS_PER_SECOND - time.monotonic()))
        now = datetime.now(UTC)
        first_id = index * ROWS_PER_PUBLISH % SENSOR_COUNT
        rows = [(0, first_id + offset, 1000.0, now) for offset in range(ROWS_PER_PUBLISH)]
        for table, feed in feeds.items():
            with contextlib.suppress(case.firmdb.PublishError):
                feed.queue_readings(table, rows + [(0, SENSOR_COUNT + index, 6000.0, now)] * has_trip)
    time.sleep(2)
    trip_count = client.execute_sql("SELECT count(*) FROM trip", criticality=15).rows[0][0]
    summary = f"{trip_count} of {TRIP_COUNT} trips committed"
    if trip_count < 0.9 * TRIP_COUNT:
        raise PromiseBroken(summary)
    return summary


run_case(check_trips)

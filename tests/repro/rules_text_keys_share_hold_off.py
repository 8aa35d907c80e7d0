"""Two sensors share their default hold-off if their text keys print alike, so one's trip holds off the other's.

Trigger:  the key has two text columns, and the sensors are ('North', 'Bay 1, Line 2') and ('North, Bay 1', 'Line 2').
Expected: each sensor has a hold-off of its own, and both trip.
Got:      the second firing aborts with held_off.
Control:  the texts contain ' / ' instead of ', '.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int, station text, line text, mw float8, sampled_at timestamptz,
    PRIMARY KEY (site, station, line)) WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE trip (site int, station text, PRIMARY KEY (site, station)) WITH (site_column = site);
CREATE PROCEDURE trip_line(p_station text) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO trip VALUES (0, p_station); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(trip_line(NEW.station), hold_off => '1h');
"""


def check_hold_off(case: Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    separator = " / " if case.is_control else ", "
    sensors = [("North", f"Bay 1{separator}Line 2"), (f"North{separator}Bay 1", "Line 2")]
    for station, line in sensors * 3:
        client.publish_readings("flow", [(0, station, line, 1500.0, datetime.now(UTC))])
        time.sleep(0.2)
    expect_equal("trips", client.execute_sql("SELECT count(*) FROM trip").rows, [(2,)])


run_case(check_hold_off)

"""A firing never aborts a more critical earlier one whose episode is open.

Trigger: a check of criticality 4 with `site => 1` has triggered a trip of criticality 15, which waits for a fresh
voltage. The sensor's next sample fires an alarm of criticality 5.
Expected: the alarm is refused or waits, and the trip commits when the voltage arrives.
Got: the sensor's site knows only the check's criticality, and the alarm aborts the trip with `superseded`.
Control: the check has no `site`.
"""

import math
import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE sensor (site integer, name text, value float8, sampled_at timestamptz, PRIMARY KEY (site, name))
    WITH (site_column = site, time_column = sampled_at, valid_for = '10s');
CREATE TABLE command (site integer PRIMARY KEY, volts float8) WITH (site_column = site);
CREATE PROCEDURE trip_line() LANGUAGE plpgsql AS $$
BEGIN INSERT INTO command SELECT 1, value FROM sensor WHERE site = 0 AND name = 'volts'; END $$;
CREATE PROCEDURE check_line() LANGUAGE plpgsql AS $$
BEGIN PERFORM trigger_transaction(trip_line(), criticality => 15); END $$;
CREATE PROCEDURE raise_alarm() LANGUAGE plpgsql AS $$ BEGIN RETURN; END $$;
CREATE RULE overload AS ON UPDATE TO sensor WHERE NEW.name = 'mw' AND NEW.value > 1000
DO ALSO SELECT trigger_transaction(check_line(), criticality => 4, repeat => 'once' {site_option});
CREATE RULE alarm AS ON UPDATE TO sensor WHERE NEW.name = 'mw' AND NEW.value > 1500
DO ALSO SELECT trigger_transaction(raise_alarm(), criticality => 5, repeat => 'once', deadline => '300ms');
"""


def check_trip(case: Case) -> None:
    client = case.start_cluster().connect_client()
    client.apply_definitions(SCHEMA.format(site_option="" if case.is_control else ", site => 1"))
    for name, value in [("volts", math.nan), ("mw", 1200.0), ("mw", 1600.0), ("volts", 11000.0)]:
        client.publish_readings("sensor", [(0, name, value, datetime.now(UTC))])
        time.sleep(0.5)
    expect_equal(
        "outcome of the trip",
        client.execute_sql("SELECT status, reason FROM firmdb_transactions WHERE procedure_name = 'trip_line'").rows,
        [("committed", "none")],
    )


run_case(check_trip)

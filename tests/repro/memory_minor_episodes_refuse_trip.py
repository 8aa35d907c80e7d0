"""The episodes of criticality-0 rules do not refuse a more critical trip.

Trigger:  rows use under 10% of row_memory_limit_bytes. 2,000 sensors exceed ten criticality-0 thresholds. Then a known
          relay fires a criticality-14 trip that inserts a command, and a new relay fires one of criticality 15.
Expected: both commands are stored.
Got:      the first trip aborts with limit_exceeded, and the new relay's reading is rejected.
Control:  the sensors stay below the thresholds.
"""

import contextlib
import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int, id int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE command (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE report_level() LANGUAGE plpgsql AS $$ BEGIN PERFORM 1; END $$;
CREATE PROCEDURE trip_line(p_id int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO command VALUES (0, p_id); END $$;
CREATE RULE trip AS ON UPDATE TO flow WHERE NEW.mw < 0
DO ALSO SELECT trigger_transaction(trip_line(NEW.id), criticality => -NEW.mw::int, deadline => '1s');
""" + "".join(
    f"CREATE RULE level_{level} AS ON UPDATE TO flow WHERE NEW.mw > {level} "
    "DO ALSO SELECT trigger_transaction(report_level(), repeat => 'once', criticality => 0, deadline => '1s');"
    for level in range(10)
)


def check_trips(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1, settings="[engine]\nrow_memory_limit_bytes = 8000000\n")
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)

    def publish_samples(sensors: range, mw: float) -> None:
        with contextlib.suppress(case.firmdb.PublishError):
            client.publish_readings("flow", [(0, sensor, mw, datetime.now(UTC)) for sensor in sensors])

    publish_samples(range(2001), 0)
    for first in range(0, 2000, 40):
        publish_samples(range(first, first + 40), 0 if case.is_control else 100)
        time.sleep(0.05)
    time.sleep(1)
    for _ in range(5):
        publish_samples(range(2000, 2001), -14)
        publish_samples(range(2001, 2002), -15)
        time.sleep(0.2)
    expect_equal("commands", client.execute_sql("SELECT id FROM command ORDER BY id").rows, [(2000,), (2001,)])


run_case(check_trips)

"""`is_fresh` skips only readings that have expired.

Trigger: a check counts the fresh voltages of sites 0 and 1, and trips if there is none. Site 0's sensor reports
every 20 ms and is valid for 1 s. Site 1 pauses for 2 s while the check waits for it.
Expected: site 0's sensor is fresh at every instant, so the check counts it or fails. Nothing trips.
Got: the check judges the samples of its 2 s old snapshot by the present time, counts 0, and its trip commits.
Control: site 1 does not pause.
"""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE voltage (site integer PRIMARY KEY, volts float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE trip (site integer PRIMARY KEY) WITH (site_column = site);
CREATE PROCEDURE trip_line() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO trip VALUES (0); END $$;
CREATE PROCEDURE check_sensors() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT count(*) FROM voltage WHERE site IN (0, 1) AND is_fresh(sampled_at)) = 0 THEN
        PERFORM trigger_transaction(trip_line());
    END IF;
END $$;
"""


def check_no_trip(case: Case) -> None:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)

    def publish_voltages(sample_count: int) -> None:
        previous = datetime.now(UTC)
        for _ in range(sample_count):
            sampled_at = datetime.now(UTC)
            client.publish_readings("voltage", [(0, 11000.0, sampled_at)])
            assert (datetime.now(UTC) - previous).total_seconds() < 0.5, "the feed was late"
            previous = sampled_at
            time.sleep(0.02)

    publish_voltages(5)
    if not case.is_control:
        cluster.signal_nodes(signal.SIGSTOP, *cluster.get_site_nodes(1))
    with ThreadPoolExecutor() as pool:
        call = pool.submit(client.call_procedure, "check_sensors", [], criticality=15)
        publish_voltages(90)
        cluster.signal_nodes(signal.SIGCONT, *cluster.get_site_nodes(1))
        publish_voltages(160)
        with contextlib.suppress(case.firmdb.AbortedError, case.firmdb.RefusedError):
            call.result()
    expect_equal("trips", client.execute_sql("SELECT * FROM trip").rows, [])


run_case(check_no_trip)

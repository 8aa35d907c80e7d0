"""docs/promises.md: a window has every stored sample of its range, or fails.

docs/signals.md omits only samples "that have a NaN or make the expression NULL".
Trigger: no fault. An impedance rule trips if volts / amps has been below 10 ohm for a whole second:
`window_max(NEW.volts / NEW.amps, '1s') < 10`. An open line reports 0 A, so the expression fails with a division by
zero. It is closed after 0.9 s, and its inrush current gives 5 ohm for 0.2 s.
Expected: no trip, because the window is unknown while it has a sample whose expression has failed.
Got: the window silently omits those samples, has only the inrush, and trips.
Control: the open line reports 0.001 A.
"""

import time

from checkers.signals_support import list_outcomes, run_feed
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE line_phasor (site integer PRIMARY KEY, volts float8, amps float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '3s');
CREATE TABLE breaker (site integer PRIMARY KEY, trip_count integer) WITH (site_column = site);
CREATE PROCEDURE open_breaker(p_ohm float8) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET trip_count = trip_count + 1 WHERE site = 0;
END $$;
CREATE RULE low_impedance AS ON UPDATE TO line_phasor WHERE window_max(NEW.volts / NEW.amps, '1s') < 10
DO ALSO SELECT trigger_transaction(open_breaker(window_max(NEW.volts / NEW.amps, '1s')), criticality => 15);
"""
VOLTS = 100_000.0


def check_inrush(case: Case) -> str:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, 0)")

    def publish_current(amps: float, duration_seconds: float) -> None:
        run_feed(client, "line_phasor", lambda sampled_at, _: [(0, VOLTS, amps, sampled_at)], duration_seconds, 0.02)

    def get_trip_count() -> int:
        time.sleep(0.2)
        return client.execute_sql("SELECT trip_count FROM breaker").rows[0][0]

    publish_current(500.0, 1.5)
    publish_current(0.001 if case.is_control else 0.0, 0.9)
    publish_current(20_000.0, 0.2)
    publish_current(500.0, 1.5)
    if get_trip_count() != 0:
        raise PromiseBroken(f"0.2 s of inrush tripped a window of 1 s: {list_outcomes(client, 'low_impedance')}")
    publish_current(20_000.0, 1.6)
    if get_trip_count() != 1:
        raise PromiseBroken(f"a fault of 1.6 s did not trip: {list_outcomes(client, 'low_impedance')}")
    return "only the lasting fault tripped"


run_case(check_inrush)

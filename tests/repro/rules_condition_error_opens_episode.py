"""Only a sample that satisfies a rule's condition starts its episode or its pickup delay.

Trigger: a distance relay, `volts / amperes < 10`, on a line that is open (0 A, division by zero) and then closed.
Expected: closing onto a fault fires the `once` rule. One inrush sample does not fire the rule with a 500 ms delay.
Got: the errors count as satisfying samples. The `once` rule never trips, and the delayed rule trips at once.
With `reclose` as an argument: a rule with the default `repeat` trips, and the line is reclosed onto the fault.
The errors have kept its episode open, so it does not trip again.
Control: the open line reads 0.001 A.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE phasor (site integer, line integer, volts float8, amperes float8, sampled_at timestamptz,
    PRIMARY KEY (site, line)) WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE breaker (site integer, line integer, trip_count bigint NOT NULL, PRIMARY KEY (site, line))
    WITH (site_column = site);
CREATE PROCEDURE trip_breaker(p_line integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET trip_count = trip_count + 1 WHERE site = 0 AND line = p_line; END $$;
CREATE RULE instantaneous AS ON UPDATE TO phasor WHERE NEW.line = 1 AND NEW.volts / NEW.amperes < 10
DO ALSO SELECT trigger_transaction(trip_breaker(1), repeat => 'once');
CREATE RULE delayed AS ON UPDATE TO phasor WHERE NEW.line = 2 AND NEW.volts / NEW.amperes < 10
DO ALSO SELECT trigger_transaction(trip_breaker(2), pickup_delay => '500ms');
CREATE RULE plain AS ON UPDATE TO phasor WHERE NEW.line = 3 AND NEW.volts / NEW.amperes < 10
DO ALSO SELECT trigger_transaction(trip_breaker(3));
"""


def check_trips(case: Case) -> None:
    client = case.start_cluster(site_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, 1, 0), (0, 2, 0), (0, 3, 0)")
    open_line = [0.001 if case.is_control else 0.0] * 10
    lasting_fault, inrush = open_line + [5000.0] * 10, open_line + [5000.0] + [100.0] * 9
    for currents in zip(lasting_fault, inrush, [5000.0] * 5 + open_line + [5000.0] * 5, strict=False):
        client.publish_readings(
            "phasor", [(0, line, 11000.0, amperes, datetime.now(UTC)) for line, amperes in enumerate(currents, 1)]
        )
        time.sleep(0.1)
    trip_counts = [count for (count,) in client.execute_sql("SELECT trip_count FROM breaker").rows]
    if "reclose" in case.arguments:
        expect_equal("trips for a fault before and after reclosing", trip_counts[2], 2)
    else:
        expect_equal("trips for (a lasting fault, one inrush sample)", trip_counts[:2], [1, 0])


run_case(check_trips)

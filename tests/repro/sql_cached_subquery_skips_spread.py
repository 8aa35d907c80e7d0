"""`max_sample_spread` ignores a reading that comes from a cached subquery result.

Trigger: a transaction calls a procedure with `max_sample_spread` twice, and one of its subqueries (here, the
reference phasor) has the same inputs in both calls.
Expected: the second call, whose samples are 10 s apart, aborts with `stale_reading`, as it does when it is the only
call.
Got: it commits, and opens a breaker on the angle between samples that are 10 s apart. The limit is 10 ms.
Control: only the second call.
"""

from datetime import UTC, datetime, timedelta

import harness

SCHEMA = """
CREATE TABLE phasor (site int, bus int, angle float8, sampled_at timestamptz, PRIMARY KEY (site, bus))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1 minute');
CREATE TABLE breaker (site int, bus int, is_open boolean, PRIMARY KEY (site, bus)) WITH (site_column = site);
CREATE PROCEDURE check_angle(checked_bus int) LANGUAGE plpgsql SET max_sample_spread = '10ms' AS $$
BEGIN
  IF (SELECT angle FROM phasor WHERE site = 0 AND bus = checked_bus)
      - (SELECT angle FROM phasor WHERE site = 0 AND bus = 1) > 30 THEN
    UPDATE breaker SET is_open = true WHERE site = 0 AND bus = checked_bus;
  END IF;
END $$;
CREATE PROCEDURE check_angles(first_bus int) LANGUAGE plpgsql AS $$
BEGIN
  FOR checked_bus IN first_bus..3 LOOP
    CALL check_angle(checked_bus);
  END LOOP;
END $$;
"""


def check_spread(case: harness.Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, 3, false)")
    now = datetime.now(UTC)
    client.publish_readings("phasor", [(0, 1, 0.0, now), (0, 2, 5.0, now), (0, 3, 90.0, now - timedelta(seconds=10))])
    try:
        client.call_procedure("check_angles", [3 if case.is_control else 2], timeout=1)
        outcome = "committed"
    except case.firmdb.StaleReadingError:
        outcome = "stale_reading"
    is_open = client.execute_sql("SELECT is_open FROM breaker").rows[0][0]
    harness.expect_equal("outcome and is_open", (outcome, is_open), ("stale_reading", False))


harness.run_case(check_spread)

"""docs/signals.md, Delayed steps: "With `site`, that site holds it meanwhile", so a backup step outlasts its source.

Trigger:  a rule with a `hold_off` trips a breaker at site 2, and schedules a backup trip at site 1 that uses only the
          rows of site 1. Site 2 then fails, which is the case for which the backup exists.
Expected: the backup trip commits, as on 58365e87.
Got:      it is refused with site_unreachable, because it now reads the hold-off at site 2.
Control:  site 2 keeps running.
"""

import time
from datetime import UTC, datetime

from checkers.rules_support import OutcomeLog
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE breaker (site int PRIMARY KEY, is_open boolean) WITH (site_column = site);
CREATE PROCEDURE trip_backup() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET is_open = true WHERE site = 1;
END $$;
CREATE PROCEDURE trip_line() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET is_open = true WHERE site = 2;
    PERFORM trigger_transaction(trip_backup(), site => 1, delay => '1500ms', deadline => '500ms');
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
    DO ALSO SELECT trigger_transaction(trip_line(), hold_off => '10s');
"""


def check_backup_trip(case: Case) -> None:
    cluster = case.start_cluster(site_count=4, replica_count=1)
    client = cluster.connect_client(1)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (1, false), (2, false)")
    log = OutcomeLog(case, client, 1)
    cluster.connect_client(2).publish_readings("flow", [(2, 1, 2000.0, datetime.now(UTC))])
    time.sleep(0.5)
    assert client.execute_sql("SELECT is_open FROM breaker").rows == [(False,), (True,)]
    if not case.is_control:
        cluster.kill_nodes((2, 0))
    time.sleep(2.5)
    outcomes = [(outcome.status, outcome.message) for outcome in log.outcomes if outcome.procedure == "trip_backup"]
    expect_equal("the outcome of the backup trip", outcomes, [("committed", "")])


run_case(check_backup_trip)

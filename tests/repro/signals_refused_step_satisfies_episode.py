"""docs/rules.md: under `until_committed` a rule fires until a firing "has committed a write", a contingency runs if its
primary "is refused", and a failure that is not retried is reported. docs/signals.md: scheduling a step is a write.

Trigger: no fault. Steps of the default criticality fill their share of the memory for steps, for 15 s. An overload
starts meanwhile, whose check schedules a trip 100 ms ahead, with a contingency. The overload outlasts those steps.
Expected: the trip or its contingency commits, at the latest once the memory is free.
Got: neither does. Both are refused with `limit_exceeded`, yet the episode counts as satisfied, and nothing is
abandoned.
Control: no other steps.
"""

import time
from datetime import UTC, datetime, timedelta

from checkers.leads_support import Feed, OutcomeLog, query_rows
from harness import Case, PromiseBroken, run_case, wait_until
from support import LONG_TIMEOUTS

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE breaker (site integer, id integer, is_closed boolean, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE check_alarm() LANGUAGE plpgsql AS $$ BEGIN RETURN; END $$;
CREATE PROCEDURE schedule_checks(p_due_at timestamptz) LANGUAGE plpgsql AS $$ BEGIN
    FOR id IN 1..250 LOOP
        PERFORM trigger_transaction(check_alarm(), delay => p_due_at - event_time(), criticality => 8);
    END LOOP;
END $$;
CREATE PROCEDURE open_breaker(p_id integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_closed = false WHERE site = 0 AND id = p_id; END $$;
CREATE PROCEDURE check_flow() LANGUAGE plpgsql AS $$
BEGIN PERFORM trigger_transaction(open_breaker(1), delay => '100ms', contingency => open_breaker(2)); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(check_flow(), repeat => 'until_committed');
"""


def check_trip(case: Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1, settings=LONG_TIMEOUTS).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, 1, true), (0, 2, true)")
    due_at = datetime.now(UTC) + timedelta(seconds=15)
    for _ in range(0 if case.is_control else 280):
        client.call_procedure("schedule_checks", [due_at])
    assert due_at - datetime.now(UTC) > timedelta(seconds=2), "the steps were scheduled too slowly"
    time.sleep(0.5)
    log = OutcomeLog(case, client, 0)
    Feed(case, client, "flow", [(0, 1200.0)])
    time.sleep(1)
    outcomes = log.count_results()
    if not wait_until(lambda: query_rows(case, client, "SELECT id FROM breaker WHERE NOT is_closed"), 22):
        failures = query_rows(case, client, "SELECT state FROM firmdb_failed_actions")
        raise PromiseBroken(f"no trip 8 s after the other steps ran; outcomes: {outcomes}; failed actions: {failures}")


run_case(check_trip)

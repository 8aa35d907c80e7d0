"""P5: overload sheds the lowest criticality first. The brief: a storm's minor work must not block critical work.

Trigger: no fault. 36,000 steps of the default criticality are due at one instant, as after a storm on aligned frames.
Two steps of criticality 15, with deadlines of 60 ms, are due 1 ms before and 1 ms after them. This repeats 3 times.
Expected: both commit, as a client's call of criticality 15 does at that instant.
Got: the later one misses its deadline, while minor steps commit. Due steps leave the scheduler in the order of their
times, 64 in each poll. Canceled steps precede all others, so disarming a minor rule has the same effect.
Control: the minor steps are due 0.5 s later.
"""

import time
from datetime import timedelta

from checkers.signals_support import LONG_TIMEOUTS, get_time
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE alarm (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE trip (site integer, due_at timestamptz, PRIMARY KEY (site, due_at)) WITH (site_column = site);
CREATE PROCEDURE raise_alarm(p_id integer) LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO alarm VALUES (0, p_id) ON CONFLICT DO NOTHING;
END $$;
CREATE PROCEDURE record_trip() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO trip VALUES (0, event_time()); END $$;
CREATE PROCEDURE schedule_alarms(p_first_id integer, p_due_at timestamptz) LANGUAGE plpgsql AS $$ BEGIN
    FOR id IN p_first_id..p_first_id + 199 LOOP
        PERFORM trigger_transaction(raise_alarm(id), delay => p_due_at - event_time(), criticality => 8);
    END LOOP;
END $$;
CREATE PROCEDURE schedule_trip(p_due_at timestamptz) LANGUAGE plpgsql AS $$ BEGIN
    PERFORM trigger_transaction(record_trip(), delay => p_due_at - event_time(), criticality => 15, deadline => '60ms');
END $$;
"""
STEP_COUNT = 36_000
ROUND_COUNT = 3
OFFSET = timedelta(milliseconds=1)


def check_trips(case: Case) -> str:
    client = case.start_cluster(site_count=1, replica_count=1, settings=LONG_TIMEOUTS).connect_client()
    client.apply_definitions(SCHEMA)
    results = []
    for round_index in range(ROUND_COUNT):
        due_at = get_time() + timedelta(seconds=4)
        alarms_due_at = due_at + timedelta(seconds=0.5 if case.is_control else 0)
        for first_id in range(round_index * STEP_COUNT, (round_index + 1) * STEP_COUNT, 200):
            client.call_procedure("schedule_alarms", [first_id, alarms_due_at])
        for trip_due_at in (due_at - OFFSET, due_at + OFFSET):
            client.call_procedure("schedule_trip", [trip_due_at])
        time.sleep((due_at + 2 * OFFSET - get_time()).total_seconds())
        start_time = time.monotonic()
        client.call_procedure("record_trip", criticality=15)
        call_milliseconds = round((time.monotonic() - start_time) * 1000)
        time.sleep(2.5)
        trip_times = {row[0] for row in client.execute_sql("SELECT due_at FROM trip").rows}
        results.append((due_at - OFFSET in trip_times, due_at + OFFSET in trip_times, call_milliseconds))
    alarm_count = client.execute_sql("SELECT count(*) FROM alarm").rows[0][0]
    summary = f"(earlier committed, later committed, ms of a call): {results}; {alarm_count} minor steps committed"
    if sum(has_earlier and not has_later for has_earlier, has_later, _ in results) > ROUND_COUNT // 2:
        raise PromiseBroken(summary)
    if sum(has_later for _, has_later, _ in results) <= ROUND_COUNT // 2:
        raise RuntimeError(f"the host is too busy for a deadline of 60 ms: {summary}")
    return summary


run_case(check_trips)

"""docs/rules.md, Order of a sensor's firings: after 33% of its time, a firing aborts the earlier ones. Only one that
"replaces a superseded firing" is spared, for 1 s. BRIEF.md: actions commit within their deadlines.

Trigger: each of 10 lines has a trip rule, and a supervision check without a condition that repeats every 300 ms. Both
have the default criticality. The check reads a voltage sensor that sends NaN, so each firing waits for it. The lines
overload one after the other. The arguments REPEAT DEADLINE select other values for the check.
Expected: each breaker opens within the trip's deadline of 300 ms.
Got: most trips are refused repeatedly, some for seconds. The check supersedes its own firings, so new ones are
protected, although the trip has never aborted one.
Control: the voltage sensor works.
"""

import math
import time
from collections import Counter
from datetime import UTC, datetime

from checkers.rules_support import Feed, OutcomeLog
from harness import Case, PromiseBroken, run_case

LINE_COUNT = 10
SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE voltage (site integer PRIMARY KEY, kv float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean, has_alarm boolean) WITH (site_column = site);
CREATE PROCEDURE supervise_bay() LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT kv FROM voltage WHERE site = 0) < 100 THEN UPDATE breaker SET has_alarm = true WHERE site = 0; END IF;
END $$;
CREATE PROCEDURE open_breaker(p_line integer) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET is_closed = false WHERE site = 0;
END $$;
CREATE RULE supervision AS ON UPDATE TO flow DO ALSO
    SELECT trigger_transaction(supervise_bay(), repeat => '{repeat}', deadline => '{deadline}');
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO
    SELECT trigger_transaction(open_breaker(NEW.line), deadline => '300ms');
"""


def check_trips(case: Case) -> str:
    repeat, deadline = case.arguments or ("300ms", "1s")
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA.format(repeat=repeat, deadline=deadline))
    client.execute_sql("INSERT INTO breaker VALUES (0, true, false)")
    log = OutcomeLog(case, client, 0)
    Feed(case, client, "voltage", [(0, 110.0 if case.is_control else math.nan)])
    feed = Feed(case, client, "flow", [(0, line, 500.0) for line in range(LINE_COUNT)], period_seconds=0.02)
    time.sleep(3)
    start_times = []
    for line in range(LINE_COUNT):
        start_times.append(datetime.now(UTC))
        feed.rows[line] = (0, line, 1200.0)
        time.sleep(0.23)
    time.sleep(6)
    trips = [outcome for outcome in log.outcomes if outcome.rule == "overload"]
    delays = sorted(
        round((trip.decided_at - start_times[trip.arguments[0]]).total_seconds(), 2)
        for trip in trips
        if trip.status == "committed"
    )
    summary = f"trips by reason: {dict(Counter(trip.reason for trip in trips))}; committed after {delays} s"
    if sum(delay < 0.35 for delay in delays) < LINE_COUNT - 2:
        raise PromiseBroken(summary)
    return summary


run_case(check_trips)

"""docs/rules.md, Readings: "A transaction that finds an expired reading waits for the next sample and runs again", and
"A reading also counts as expired if it would expire before its reader, or that reader's children, could commit."

Trigger: no fault. Two sensors report every 400 ms with a valid_for of 500 ms, the second one 20 ms after the first.
A rule on the first checks the second, and triggers a trip at a site 100 ms away, which needs about 180 ms.
Expected: the check waits 20 ms for the second sensor's next sample, and the trip commits.
Got: the check never waits. All 19 trips of a 7.6 s overload get a deadline of 118 ms, and are refused.
Control: the second sensor reports 20 ms before the first.
"""

import time
from collections import Counter
from datetime import UTC, datetime

from checkers.history_support import start_emulated_cluster
from checkers.rules_support import OutcomeLog
from harness import Case, PromiseBroken, run_case

PERIOD_SECONDS = 0.4
SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE breaker (site int PRIMARY KEY, is_open bool) WITH (site_column = site);
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$ BEGIN UPDATE breaker SET is_open = true WHERE site = 1; END $$;
CREATE PROCEDURE check_parallel_line() LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT mw FROM flow WHERE site = 0 AND line = 2) > 1000 THEN
        PERFORM trigger_transaction(open_breaker());
    END IF;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.line = 1 AND NEW.mw > 1000 DO ALSO
    SELECT trigger_transaction(check_parallel_line(), criticality => 15);
"""


def check_forced_wait(case: Case) -> str:
    cluster = start_emulated_cluster(case, [[0, 100, 4, 4], [100, 0, 100, 100], [4, 100, 0, 4], [4, 100, 4, 0]])
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (1, false)")
    log = OutcomeLog(case, client, 0)
    time.sleep(1)
    start_time = time.monotonic()
    for index in range(20):
        for position, line in enumerate([2, 1] if case.is_control else [1, 2]):
            time.sleep(max(0, start_time + index * PERIOD_SECONDS + position * 0.02 - time.monotonic()))
            client.queue_readings("flow", [(0, line, 1200.0 if index > 0 or line == 2 else 500.0, datetime.now(UTC))])
    time.sleep(0.5)
    trips = [outcome for outcome in log.outcomes if outcome.procedure == "open_breaker"]
    counts = dict(Counter(outcome.reason for outcome in trips))
    if "none" not in counts:
        time_left = (trips[0].deadline - trips[0].event_time).total_seconds()
        raise PromiseBroken(f"no trip committed in 7.6 s: {counts}; the first had {time_left} s: {trips[0].message}")
    return f"outcomes of the trip by reason: {counts}"


run_case(check_forced_wait)

"""docs/rules.md, Episodes: under the default repeat, a rule fires until its episode is satisfied. BRIEF.md: restarts
cause no collapse.

Trigger: a sensor reports every 250 ms. Its rule has a deadline of 500 ms, and an action that reads and writes at a site
100 ms away, which takes about 310 ms. An operator's transaction holds the feeder's lock for the first two periods of an
overload, so the first firing misses its deadline. The arguments ROUND_TRIP_MS DEADLINE PERIOD_MS select other values,
such as `60 280ms 150`.
Expected: a retry commits once the lock is free.
Got: none of 30 firings commits in 8 s. Each retry starts when its predecessor fails, on a sample that is by then 170 ms
old. So it misses its control point too, and the next sample waits for it in turn.
Control: no lock is held, and the first firing commits.
"""

import time
from datetime import UTC, datetime

from checkers.history_support import start_emulated_cluster
from checkers.rules_support import OutcomeLog
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE feeder (site int, id int, kw int, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE reduce_load() LANGUAGE plpgsql AS $$ DECLARE largest_id int; BEGIN
    SELECT id INTO largest_id FROM feeder WHERE site = 1 ORDER BY kw DESC LIMIT 1;
    UPDATE feeder SET kw = kw - 10 WHERE site = 1 AND id = largest_id;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO
    SELECT trigger_transaction(reduce_load(), deadline => '{deadline}');
"""


def check_retries(case: Case) -> str:
    round_trip_ms, deadline, period_ms = case.arguments or ("100", "500ms", "250")
    far, period_seconds = int(round_trip_ms), int(period_ms) / 1000
    cluster = start_emulated_cluster(case, [[0, far, 4, 4], [far, 0, far, far], [4, far, 0, 4], [4, far, 4, 0]])
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA.format(deadline=deadline))
    client.execute_sql("INSERT INTO feeder VALUES (1, 1, 5000), (1, 2, 4000)")
    log = OutcomeLog(case, client, 0)
    time.sleep(1)
    block = cluster.connect_client(1).begin_transaction(timeout=5, criticality=15)
    if not case.is_control:
        block.execute_sql("SELECT kw FROM feeder WHERE site = 1 AND id = 1 FOR UPDATE")
    start_time = time.monotonic()
    for index in range(int(8 / period_seconds)):
        time.sleep(max(0, start_time + index * period_seconds - time.monotonic()))
        if index == 2:
            block.commit()
        client.queue_readings("flow", [(0, 1, 1200.0, datetime.now(UTC))])
    outcomes = [outcome for outcome in log.outcomes if outcome.rule]
    # The row is not locked, and the same action commits within the rule's deadline.
    client.call_procedure("reduce_load", [], timeout=int(deadline.removesuffix("ms")) / 1000, criticality=15)
    durations = [round((outcome.decided_at - outcome.event_time).total_seconds(), 2) for outcome in outcomes]
    summary = f"{len(outcomes)} firings ended {durations[:8]} s after their samples"
    if not any(outcome.status == "committed" for outcome in outcomes):
        raise PromiseBroken(f"no firing committed in an overload of 8 s: {summary}, with {outcomes[-1].reason}")
    return summary


run_case(check_retries)

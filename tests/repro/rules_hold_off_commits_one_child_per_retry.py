"""docs/protection-schemes.md, Hold-off: "The transactions of one firing, and its retries within an episode, do not hold
off each other", and parallel children "compete for the hold-off, so all but one run twice".

Trigger: no fault. A check with a deadline of 500 ms and a hold-off opens 12 feeders, one in each parallel child, at a
site 100 ms away that also stores the hold-off. The arguments ROUND_TRIP_MS DEADLINE select other values.
Expected: all feeders are open after the first firing or a retry or two.
Got: each firing opens one feeder, so the last one opens after 12 firings and 5.4 s. With `30 200ms`, after 1.9 s.
Control: the rule has no hold-off, and all feeders open at the first firing.
"""

import time
from datetime import UTC, datetime

from checkers.history_support import start_emulated_cluster
from checkers.rules_support import Feed, OutcomeLog
from harness import Case, PromiseBroken, run_case

FEEDER_COUNT = 12
SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE feeder (site int, id int, is_open bool, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE open_feeder(p_id int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE feeder SET is_open = true WHERE site = 1 AND id = p_id;
END $$;
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ BEGIN
    FOR feeder_id IN 1..{feeder_count} LOOP PERFORM trigger_transaction(open_feeder(feeder_id)); END LOOP;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO
    SELECT trigger_transaction(shed_load(), criticality => 15, deadline => '{deadline}'{hold_off});
"""


def check_children(case: Case) -> str:
    round_trip_ms, deadline = case.arguments or ("100", "500ms")
    far = int(round_trip_ms)
    cluster = start_emulated_cluster(case, [[0, far, 4, 4], [far, 0, far, far], [4, far, 0, 4], [4, far, 4, 0]])
    client = cluster.connect_client(0)
    hold_off = "" if case.is_control else ", hold_off => '10s', hold_off_site => 1"
    client.apply_definitions(SCHEMA.format(feeder_count=FEEDER_COUNT, deadline=deadline, hold_off=hold_off))
    values = ", ".join(f"(1, {index + 1}, false)" for index in range(FEEDER_COUNT))
    client.execute_sql(f"INSERT INTO feeder VALUES {values}")
    log = OutcomeLog(case, client, 0)
    time.sleep(1)
    start_time = datetime.now(UTC)
    feed = Feed(case, client, "flow", [(0, 1, 1200.0)], period_seconds=0.02)
    time.sleep(7)
    feed.stop()
    commits = [each for each in log.outcomes if each.procedure == "open_feeder" and each.status == "committed"]
    firing_count = len({commit.parent_id for commit in commits})
    times = [round((commit.decided_at - start_time).total_seconds(), 2) for commit in commits]
    summary = f"{len(commits)} of {FEEDER_COUNT} feeders opened in {firing_count} firings, after {times} s"
    if len(commits) < FEEDER_COUNT or firing_count > 3:
        raise PromiseBroken(summary)
    return summary


run_case(check_children)

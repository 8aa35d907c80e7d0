"""docs/signals.md, Delayed steps: a step's deadline is its own, and "neither its parent nor earlier readings bound it".
docs/transactions.md: a write at home commits within 5 ms, and is refused only if its votes cannot arrive in time.

Trigger: no fault. A rule with a deadline of 80 ms opens a breaker at its own site, and schedules a step 2 s later at a
site 100 ms away. With the argument `extension`, that is a child with an extension of 10 s instead.
Expected: the breaker opens.
Got: every firing is refused with deadline_missed, because it reserves a round trip to the step's site.
Control: the step has no `site`, and writes the same distant row from the breaker's site.
"""

import time
from collections import Counter

from checkers.history_support import start_emulated_cluster
from checkers.rules_support import Feed, OutcomeLog, query_rows
from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE breaker (site int PRIMARY KEY, is_open bool) WITH (site_column = site);
CREATE PROCEDURE open_remote_end() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET is_open = true WHERE site = 1;
END $$;
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET is_open = true WHERE site = 0;
    PERFORM trigger_transaction(open_remote_end(), {options});
END $$;
CREATE RULE line_fault AS ON UPDATE TO flow WHERE NEW.mw > 3000 DO ALSO
    SELECT trigger_transaction(open_breaker(), criticality => 15, deadline => '80ms'{repeat});
"""


def check_local_trip(case: Case) -> str:
    has_extension = "extension" in case.arguments
    options = ("extension => '10s'" if has_extension else "delay => '2s'") + ("" if case.is_control else ", site => 1")
    cluster = start_emulated_cluster(case, [[0, 100, 4, 4], [100, 0, 100, 100], [4, 100, 0, 4], [4, 100, 4, 0]])
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA.format(options=options, repeat=", repeat => '500ms'" if has_extension else ""))
    client.execute_sql("INSERT INTO breaker VALUES (0, false), (1, false)")
    log = OutcomeLog(case, client, 0)
    time.sleep(1)
    feed = Feed(case, client, "flow", [(0, 1, 4000.0)], period_seconds=0.1)
    time.sleep(4)
    feed.stop()
    trips = [outcome for outcome in log.outcomes if outcome.procedure == "open_breaker"]
    counts = dict(Counter(outcome.reason for outcome in trips))
    rows = query_rows(case, client, "SELECT site, is_open FROM breaker")
    if (0, True) not in rows:
        raise PromiseBroken(f"the local breaker stayed closed for 4 s: {counts}: {trips[0].message}")
    return f"outcomes of the trip by reason: {counts}; breakers: {rows}"


run_case(check_local_trip)

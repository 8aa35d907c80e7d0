"""docs/rules.md, Episodes: under the default repeat, a rule fires until its episode is satisfied. BRIEF.md: the most
critical triggered work commits on time, and restarts cause no collapse.

Trigger: no fault, and one rule with the default repeat. A line is overloaded, but every third sample of 20 ms is just
below the threshold. The action has a deadline of 500 ms. It reads at a site 100 ms away before it writes there, and
takes about 310 ms. The arguments ROUND_TRIP_MS DEADLINE select other values.
Expected: the load is reduced during an overload of 6 s.
Got: none of about 95 firings commits. Each new episode's firing supersedes the previous one of the same rule.
Control: every sample is above the threshold, and the first firing commits.
"""

import itertools
import time
from collections import Counter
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
    SELECT trigger_transaction(reduce_load(), criticality => 15, deadline => '{deadline}');
"""


def check_chattering_signal(case: Case) -> str:
    round_trip_ms, deadline = case.arguments or ("100", "500ms")
    far = int(round_trip_ms)
    cluster = start_emulated_cluster(case, [[0, far, 4, 4], [far, 0, far, far], [4, far, 0, 4], [4, far, 4, 0]])
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA.format(deadline=deadline))
    client.execute_sql("INSERT INTO feeder VALUES (1, 1, 5000), (1, 2, 4000)")
    log = OutcomeLog(case, client, 0)
    time.sleep(1)
    values = itertools.cycle([1050.0, 1050.0, 1050.0 if case.is_control else 995.0])
    end_time = time.monotonic() + 6
    while time.monotonic() < end_time:
        client.queue_readings("flow", [(0, 1, next(values), datetime.now(UTC))])
        time.sleep(0.02)
    counts = Counter(outcome.reason for outcome in log.outcomes if outcome.rule == "overload")
    if counts["none"] == 0:
        raise PromiseBroken(f"no firing committed in an overload of 6 s: {dict(counts)}")
    return f"outcomes by reason: {dict(counts)}"


run_case(check_chattering_signal)

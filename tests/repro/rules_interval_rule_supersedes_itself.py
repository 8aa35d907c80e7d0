"""docs/rules.md, Order of a sensor's firings: "a rule that repeats faster than its action commits loses some firings,
and the others take effect in order."

Trigger: no fault. A rule with repeat => '20ms' and a deadline of 500 ms reduces the load at a site 100 ms away. Its
action reads there before it writes, and takes about 310 ms. The arguments ROUND_TRIP_MS DEADLINE REPEAT select other
values, such as `30 150ms 20ms`.
Expected: several firings commit during an overload of 6 s.
Got: none of about 290 commits. The rule's own repeat supersedes the first firing after a third of the deadline. Each
later one starts at the end of its wait, with too little time left.
Control: repeat => '1s', under which every firing commits.
"""

import time
from collections import Counter

from checkers.history_support import start_emulated_cluster
from checkers.rules_support import Feed, OutcomeLog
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
    SELECT trigger_transaction(reduce_load(), criticality => 15, deadline => '{deadline}', repeat => '{repeat}');
"""


def check_interval_rule(case: Case) -> str:
    round_trip_ms, deadline, repeat = case.arguments or ("100", "500ms", "20ms")
    far = int(round_trip_ms)
    cluster = start_emulated_cluster(case, [[0, far, 4, 4], [far, 0, far, far], [4, far, 0, 4], [4, far, 4, 0]])
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA.format(deadline=deadline, repeat="1s" if case.is_control else repeat))
    client.execute_sql("INSERT INTO feeder VALUES (1, 1, 5000), (1, 2, 4000)")
    log = OutcomeLog(case, client, 0)
    time.sleep(1)
    feed = Feed(case, client, "flow", [(0, 1, 1200.0)], period_seconds=0.02)
    time.sleep(6)
    counts = Counter(outcome.reason for outcome in log.outcomes if outcome.rule == "overload")
    feed.stop()
    if counts["none"] < 3:
        raise PromiseBroken(f"{counts['none']} firings committed in an overload of 6 s: {dict(counts)}")
    return f"outcomes by reason: {dict(counts)}"


run_case(check_interval_rule)

"""docs/rules.md, Order of a sensor's firings: once the earlier firings are unreachable, a firing "starts anyway".
No upgrade step of CHANGELOG.md names a longer deadline.

Trigger: a rule without a condition reads a breaker of a site 100 ms away and opens it, which fits its deadline. An
earlier sample has sent a more critical alarm to site 3, which has paused. The overload starts.
Expected: the breaker opens at once, as in the previous release.
Got: each check is probed first, and then has too little time left. The breaker opens after the alarm's deadline of 5 s.
Control: the earlier sample raises no alarm.
"""

import os
import signal
import time
from pathlib import Path

from checkers.history_support import start_emulated_cluster
from checkers.rules_support import Feed, OutcomeLog, query_rows
from harness import Case, Cluster, PromiseBroken, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site int PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE breaker (site int PRIMARY KEY, is_open boolean) WITH (site_column = site);
CREATE TABLE alarm (site int PRIMARY KEY, is_raised boolean) WITH (site_column = site);
CREATE PROCEDURE raise_alarm() LANGUAGE plpgsql AS $$ BEGIN UPDATE alarm SET is_raised = true WHERE site = 3; END $$;
CREATE PROCEDURE check_flow(p_mw float8) LANGUAGE plpgsql AS $$ BEGIN
    IF p_mw > 1000 THEN UPDATE breaker SET is_open = true WHERE site = 1 AND NOT is_open; END IF;
END $$;
CREATE RULE low_flow AS ON UPDATE TO flow WHERE NEW.mw < 100 DO ALSO
    SELECT trigger_transaction(raise_alarm(), site => 3, criticality => 12);
CREATE RULE overload AS ON UPDATE TO flow DO ALSO SELECT trigger_transaction(check_flow(NEW.mw), deadline => '660ms');
"""


def find_node_process(cluster: Cluster, node: str) -> int:
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            arguments = path.read_text().split("\0")
        except OSError:
            continue
        if node in arguments and any(argument.startswith(f"{cluster.root}/") for argument in arguments):
            return int(path.parent.name)
    raise LookupError(f"node {node} has no process")


def check_trip_delay(case: Case) -> str:
    cluster = start_emulated_cluster(case, [[0, 100, 4, 8], [100, 0, 100, 100], [4, 100, 0, 8], [8, 100, 8, 0]])
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (1, false)")
    log = OutcomeLog(case, client, 0)
    feed = Feed(case, client, "flow", [(0, 500.0)])
    time.sleep(1)
    process_id = find_node_process(cluster, "3.0")
    os.kill(process_id, signal.SIGSTOP)
    try:
        feed.rows = [(0, 500.0 if case.is_control else 50.0)]
        time.sleep(0.1)
        feed.rows = [(0, 500.0)]
        time.sleep(0.7)
        log.outcomes.clear()
        feed.rows = [(0, 1200.0)]
        start_time = time.monotonic()
        assert wait_until(lambda: query_rows(case, client, "SELECT is_open FROM breaker WHERE site = 1")[0][0], 8)
        delay_seconds = time.monotonic() - start_time
    finally:
        os.kill(process_id, signal.SIGCONT)
    reasons = [outcome.reason for outcome in log.outcomes if outcome.rule == "overload"]
    summary = f"the breaker opened after {delay_seconds:.1f} s and the outcomes {reasons}"
    if delay_seconds > 2:
        raise PromiseBroken(summary)
    return summary


run_case(check_trip_delay)

"""docs/rules.md, Retries, rule 3: "The first write fixes the keys to those of its firing, so 'open the two most loaded
feeders' never opens a third". The default key of several calls of one procedure "includes the arguments".

Trigger: a check isolates the most loaded line, with one child for the breaker at each end. Site 2 is paused for 1 s, so
only the breaker at site 1 opens. That unloads line 1, and line 2 becomes the most loaded one.
Expected: line 2 stays closed. The failed breaker of line 1 is retried, or reported.
Got: the retry opens line 2 at site 2, under the key of line 1's breaker. Both lines are out of service, line 1 is not
isolated, and nothing is reported.
Control: no pause.
"""

import signal
import time

from checkers.rules_support import Feed, OutcomeLog, query_rows
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE breaker (site int, line int, is_open bool, PRIMARY KEY (site, line)) WITH (site_column = site);
CREATE PROCEDURE open_breaker(p_site int, p_line int) LANGUAGE plpgsql AS $$ BEGIN
    UPDATE breaker SET is_open = true WHERE site = p_site AND line = p_line;
END $$;
CREATE PROCEDURE isolate_line() LANGUAGE plpgsql AS $$ DECLARE worst_line int; BEGIN
    SELECT line INTO worst_line FROM flow WHERE site = 0 AND line IN (1, 2) ORDER BY mw DESC LIMIT 1;
    PERFORM trigger_transaction(open_breaker(1, worst_line));
    PERFORM trigger_transaction(open_breaker(2, worst_line));
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.line = 0 AND NEW.mw > 1000 DO ALSO
    SELECT trigger_transaction(isolate_line(), criticality => 15, deadline => '300ms');
"""


def check_open_breakers(case: Case) -> str:
    cluster = case.start_cluster(site_count=4, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (1, 1, false), (1, 2, false), (2, 1, false), (2, 2, false)")
    log = OutcomeLog(case, client, 0)
    feed = Feed(case, client, "flow", [(0, 1, 500.0), (0, 2, 400.0), (0, 0, 900.0)])
    if not case.is_control:
        cluster.signal_nodes(signal.SIGSTOP, (2, 0))
    time.sleep(0.5)
    feed.rows = [(0, 1, 800.0), (0, 2, 400.0), (0, 0, 1200.0)]
    open_query = "SELECT site, line FROM breaker WHERE is_open AND site IN "
    assert wait_until(lambda: query_rows(case, client, open_query + "(1)"), 5), "site 1 should have opened a breaker"
    feed.rows = [(0, 1, 0.0), (0, 2, 1050.0), (0, 0, 1050.0)]
    time.sleep(0.5)
    cluster.signal_nodes(signal.SIGCONT, (2, 0))
    time.sleep(2)
    feed.rows = [(0, 1, 0.0), (0, 2, 900.0), (0, 0, 900.0)]
    time.sleep(1)
    open_breakers = query_rows(case, client, open_query + "(1, 2)")
    reports = [outcome.message for outcome in log.outcomes if outcome.reason == "retry_abandoned"]
    summary = f"open breakers by site and line: {open_breakers}; reports: {reports}"
    if any(line == 2 for _, line in open_breakers):
        raise PromiseBroken(summary)
    return summary


run_case(check_open_breakers)

"""docs/promises.md, P4: accepted readings fire a `once` rule once in each episode, "not counting a firing that a
restart aborts before it has written, or that is refused and stays due".

Trigger: a `once` rule opens a breaker at site 1, which is paused for 1 s as an overload starts. The overload lasts.
Expected: the breaker opens after the pause, because the refused firing has not run.
Got: the only firing is refused with `site_unreachable`. The rule never fires again in that overload, and neither
`retry_abandoned` nor firmdb_failed_actions reports it. docs/rules.md documents that `once` does not fire again.
Control: no pause.
"""

import signal
import time

from checkers.leads_support import Feed, OutcomeLog, query_rows
from harness import Case, PromiseBroken, expect_equal, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE breaker (site integer PRIMARY KEY, open_count integer) WITH (site_column = site);
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET open_count = open_count + 1 WHERE site = 1; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(open_breaker(), repeat => 'once', criticality => 15, deadline => '300ms');
"""


def check_trip(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (1, 0)")
    log = OutcomeLog(case, client, 0)

    def get_open_count() -> int:
        return query_rows(case, client, "SELECT open_count FROM breaker WHERE site = 1")[0][0]

    if not case.is_control:
        cluster.signal_nodes(signal.SIGSTOP, (1, 0))
    time.sleep(0.5)
    Feed(case, client, "flow", [(0, 1200.0)])
    time.sleep(0.5)
    cluster.signal_nodes(signal.SIGCONT, (1, 0))
    if not wait_until(lambda: get_open_count() > 0, 5):
        failures = query_rows(case, client, "SELECT * FROM firmdb_failed_actions")
        raise PromiseBroken(f"no trip 5 s after the pause; outcomes: {log.count_results()}; failed actions: {failures}")
    time.sleep(1)
    expect_equal("open count", get_open_count(), 1)


run_case(check_trip)

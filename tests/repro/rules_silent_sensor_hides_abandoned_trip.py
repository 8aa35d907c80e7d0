"""docs/rules.md: an episode ends when its reading has been expired for 60 s, ending it abandons its failed keys, and
"a failure that will not be retried is reported" as `retry_abandoned`.

Trigger: a trip fails because its breaker's site is cut off, and the sensor then falls silent, as if the same fault had
destroyed it. The cut is repaired.
Expected: within 75 s, one `retry_abandoned` outcome for the trip.
Got: none. Only the sensor's next sample ends the episode, and firmdb_failed_actions still has is_abandoned = false.
Control: the sensor reports a normal load before it falls silent.
"""

import time

from checkers.rules_support import Feed, OutcomeLog, query_rows
from harness import Case, PromiseBroken, expect_equal, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_closed = false WHERE site = 2; END $$;
CREATE PROCEDURE check_flow() LANGUAGE plpgsql AS $$ BEGIN PERFORM trigger_transaction(open_breaker()); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO SELECT trigger_transaction(check_flow());
"""
FAILED_ACTIONS_QUERY = "SELECT procedure_name, state, is_abandoned FROM firmdb_failed_actions WHERE site = 0"


def check_report(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (2, true)")
    log = OutcomeLog(case, client, 0)

    def list_reports() -> list[str]:
        return [outcome.procedure for outcome in log.outcomes if outcome.reason == "retry_abandoned"]

    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    feed = Feed(case, client, "flow", [(0, 1200.0)])
    time.sleep(1)
    if case.is_control:
        feed.rows = [(0, 500.0)]
        time.sleep(0.5)
    feed.stop()
    time.sleep(1.5)
    cluster.repair_links()
    assert query_rows(case, client, "SELECT is_closed FROM breaker") == [(True,)], "the trip should have failed"
    if not wait_until(list_reports, 75):
        raise PromiseBroken(f"no report after 75 s; failed actions: {query_rows(case, client, FAILED_ACTIONS_QUERY)}")
    expect_equal("reported procedures", list_reports(), ["open_breaker"])


run_case(check_report)

"""docs/protection-schemes.md, Hold-off: "A held-off firing does not satisfy its episode. Under `until_committed`, an
overload that outlasts the hold-off acts at the first sample after it". "The options combine freely."

Trigger: no fault. A rule's check schedules the shedding as a step, 100 ms later. The rule has `until_committed` and a
hold-off of 3 s. One overload sheds and ends. A second one starts within the hold-off, and lasts 6 s longer than it.
Expected: the second overload sheds once the hold-off has ended.
Got: it never does, and no `retry_abandoned` is reported. The check is not held off, because it has no write statement.
Scheduling the step satisfies the episode, and the step then aborts with `held_off`.
Control: the check triggers the shedding without a delay.
"""

import time

from checkers.leads_support import Feed, OutcomeLog, query_rows
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_count integer) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = shed_count + 1 WHERE site = 0; END $$;
CREATE PROCEDURE check_flow() LANGUAGE plpgsql AS $$
BEGIN PERFORM trigger_transaction(shed_load()%s); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(check_flow(), repeat => 'until_committed', hold_off => '3s');
"""


def check_second_overload(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA % ("" if case.is_control else ", delay => '100ms'"))
    client.execute_sql("INSERT INTO relief VALUES (0, 0)")
    log = OutcomeLog(case, client, 0)

    def get_shed_count() -> int:
        return query_rows(case, client, "SELECT shed_count FROM relief")[0][0]

    feed = Feed(case, client, "flow", [(0, 1200.0)])
    assert wait_until(lambda: get_shed_count() == 1, 10), "the rule should have acted"
    feed.rows = [(0, 500.0)]
    time.sleep(0.5)
    feed.rows = [(0, 1200.0)]
    time.sleep(1)
    if get_shed_count() != 1:
        raise PromiseBroken("the rule acted within its hold-off")
    if not wait_until(lambda: get_shed_count() == 2, 7.5):
        raise PromiseBroken(f"no shedding 6 s after the hold-off's end; outcomes: {log.count_results()}")


run_case(check_second_overload)

"""docs/signals.md, Delayed steps: a step aborts with `canceled` when its site learns that its rule is disarmed. The
manual documents that "a site that learns of a disarming and an arming at once cancels nothing".

Trigger: a trip at site 1 schedules a reclosure 10 s ahead. Site 1 is cut off for 3 s. Meanwhile the dispatcher at site
0 disarms the rule to cancel its reclosures, and arms it again so that the line is protected. With the argument
`transaction` there is no fault, and one transaction at site 1 makes both calls.
Expected: the reclosure is canceled, because site 1 has both changes 6 s before it is due.
Got: the breaker closes.
Control: no cut, and two transactions.
"""

import time
from datetime import UTC, datetime

from checkers.leads_support import OutcomeLog, query_rows
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE PROCEDURE close_breaker() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_closed = true WHERE site = 1; END $$;
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$
BEGIN
    UPDATE breaker SET is_closed = false WHERE site = 1;
    PERFORM trigger_transaction(close_breaker(), delay => '10s');
END $$;
CREATE RULE line_fault AS ON UPDATE TO flow WHERE NEW.mw > 3000
DO ALSO SELECT trigger_transaction(open_breaker(), repeat => 'once');
"""


def check_cancellation(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    dispatcher, client = cluster.connect_client(0), cluster.connect_client(1)
    dispatcher.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (1, true)")
    log = OutcomeLog(case, client, 1)

    def is_closed() -> bool:
        return query_rows(case, client, "SELECT is_closed FROM breaker WHERE site = 1")[0][0]

    client.publish_readings("flow", [(1, 4000.0, datetime.now(UTC))])
    assert wait_until(lambda: not is_closed(), 2), "the rule should have acted"
    client.publish_readings("flow", [(1, 0.0, datetime.now(UTC))])
    if "transaction" in case.arguments and not case.is_control:
        client.execute_sql("DO $$ BEGIN CALL disarm_rule('line_fault'); CALL arm_rule('line_fault'); END $$")
    else:
        if not case.is_control:
            cluster.cut_links([(1, 0)], [(0, 0), (2, 0)])
        for procedure in ("disarm_rule", "arm_rule"):
            time.sleep(1)
            dispatcher.execute_sql(f"CALL {procedure}('line_fault')")
        time.sleep(1)
        cluster.repair_links()
    assert wait_until(lambda: any(outcome.procedure == "close_breaker" for outcome in log.outcomes), 15)
    if is_closed():
        raise PromiseBroken(f"the breaker closed after its rule had been disarmed; outcomes: {log.count_results()}")


run_case(check_cancellation)

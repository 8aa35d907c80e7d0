"""docs/rules.md: a rule fires "at each sample until the episode is satisfied, one firing at a time", and "samples that
arrive while a firing or its descendants run do not fire". The manual mentions probes only for rules without a
condition.

Trigger: no fault. A rule with a condition runs a check at criticality 15. The check reads the total that is shed, and
triggers a first stage at criticality 10, or a second one at 15. The first stage opens a breaker at a site 40 ms away
and adds to that total. The overload lasts, with a sample every 20 ms.
Expected: the breaker opens, because nothing else runs.
Got: it never does. Each sample probes the check to see whether the running child must become more critical. The probe
reads the total at criticality 15, which aborts that child while it waits for its vote.
Control: the second stage also has criticality 10, so no probe runs.
"""

import time

from checkers.leads_support import Feed, OutcomeLog, query_rows, start_emulated_cluster
from harness import Case, PromiseBroken, expect_equal, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_mw float8) WITH (site_column = site);
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE PROCEDURE shed_feeder() LANGUAGE plpgsql AS $$
BEGIN
    UPDATE breaker SET is_closed = false WHERE site = 1;
    UPDATE relief SET shed_mw = shed_mw + 50 WHERE site = 0;
END $$;
CREATE PROCEDURE shed_area() LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_mw = shed_mw + 500 WHERE site = 0; END $$;
CREATE PROCEDURE check_flow(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    IF p_mw - (SELECT shed_mw FROM relief WHERE site = 0) > 1500 THEN
        PERFORM trigger_transaction(shed_area(), criticality => %d);
    ELSE
        PERFORM trigger_transaction(shed_feeder(), criticality => 10);
    END IF;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(check_flow(NEW.mw), criticality => 15);
"""


def check_trip(case: Case) -> None:
    cluster = start_emulated_cluster(case, 40)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA % (10 if case.is_control else 15))
    client.execute_sql("INSERT INTO relief VALUES (0, 0)")
    client.execute_sql("INSERT INTO breaker VALUES (1, true)")
    log = OutcomeLog(case, client, 0)
    Feed(case, client, "flow", [(0, 1200.0)], 0.02)
    if not wait_until(lambda: ("shed_feeder", "committed", "none") in log.count_results(), 5):
        messages = {outcome.message for outcome in log.outcomes if outcome.procedure == "shed_feeder"}
        raise PromiseBroken(f"no shedding in 5 s; outcomes: {log.count_results()}; messages: {sorted(messages)[:2]}")
    time.sleep(1)
    expect_equal("shed total", query_rows(case, client, "SELECT shed_mw FROM relief WHERE site = 0"), [(50.0,)])


run_case(check_trip)

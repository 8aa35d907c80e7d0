"""docs/rules.md: a contingency runs "if its primary action aborts or is refused". Retries, rule 4, drops it only "after
any write".

Trigger: a rule without a condition has a contingency that sheds locally. At a normal load, its check triggers a child
at site 1, which finds no alarm to clear. Site 1 is lost at a normal load. An overload starts 2 s later, for which the
check must read site 1's reserve, and is refused.
Expected: the contingency sheds.
Got: it never runs, and nothing is shed. The child that was handed to site 1 as it failed is `unknown`, which counts
like a write.
Control: that child runs at site 0, so it fails instead of being unknown.
"""

import time

from checkers.leads_support import Feed, OutcomeLog, query_rows
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE relief (site integer PRIMARY KEY, reserve_mw float8, shed_count integer) WITH (site_column = site);
CREATE TABLE alarm (site integer PRIMARY KEY, is_active boolean) WITH (site_column = site);
CREATE PROCEDURE clear_alarm() LANGUAGE plpgsql AS $$
BEGIN UPDATE alarm SET is_active = false WHERE site = 1 AND is_active; END $$;
CREATE PROCEDURE shed_remote_load() LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = shed_count + 1 WHERE site = 1; END $$;
CREATE PROCEDURE check_flow(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    IF p_mw <= 1000 THEN
        PERFORM trigger_transaction(clear_alarm(), site => %d);
    ELSIF p_mw - (SELECT reserve_mw FROM relief WHERE site = 1) > 1000 THEN
        PERFORM trigger_transaction(shed_remote_load());
    END IF;
END $$;
CREATE PROCEDURE shed_local_load() LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = shed_count + 1 WHERE site = 0; END $$;
CREATE RULE corridor AS ON UPDATE TO flow
DO ALSO SELECT trigger_transaction(check_flow(NEW.mw), deadline => '400ms', contingency => shed_local_load());
"""


def check_contingency(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA % (0 if case.is_control else 1))
    client.execute_sql("INSERT INTO relief VALUES (0, 0, 0), (1, 0, 0)")
    client.execute_sql("INSERT INTO alarm VALUES (1, false)")
    log = OutcomeLog(case, client, 0)

    def get_local_shed_count() -> int:
        return query_rows(case, client, "SELECT shed_count FROM relief WHERE site = 0")[0][0]

    feed = Feed(case, client, "flow", [(0, 500.0)], 0.02)
    time.sleep(1)
    cluster.kill_nodes((1, 0))
    time.sleep(2)
    assert get_local_shed_count() == 0, "the contingency ran at a normal load"
    log.outcomes.clear()
    feed.rows = [(0, 1200.0)]
    if not wait_until(lambda: get_local_shed_count() == 1, 5):
        failures = query_rows(case, client, "SELECT state FROM firmdb_failed_actions WHERE site = 0")
        raise PromiseBroken(f"no shedding in 5 s; key states: {failures}; outcomes: {log.count_results()}")


run_case(check_contingency)

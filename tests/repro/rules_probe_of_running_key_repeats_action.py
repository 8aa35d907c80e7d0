"""docs/rules.md: a rule without a condition acts once on each overload, and a key that is `written` or `unknown` does
not start again.

Trigger: the check triggers two children: one opens a local breaker if it is closed, and one sheds 100 MW at site 2.
As the overload starts, site 2's datagrams to the other sites are lost for 1 s, so it sheds but its result is late.
The overload lasts, with a sample every 20 ms.
Expected: site 2 sheds 100 MW, and 200 MW in all after a second overload.
Got: 200 MW in the first overload. A probe starts while the shedding is running, so it ignores that child's failure. The
breaker is open already, so the probe ends the episode, and the next one starts the shedding again.
Control: no loss.
"""

import time

from checkers.rules_support import Feed, query_rows
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean) WITH (site_column = site);
CREATE TABLE relief (site integer PRIMARY KEY, shed_mw integer) WITH (site_column = site);
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_closed = false WHERE site = 0 AND is_closed; END $$;
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_mw = shed_mw + 100 WHERE site = 2; END $$;
CREATE PROCEDURE check_flow(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    IF p_mw > 1000 THEN
        PERFORM trigger_transaction(open_breaker());
        PERFORM trigger_transaction(shed_load(), site => 2);
    END IF;
END $$;
CREATE RULE overload AS ON UPDATE TO flow DO ALSO SELECT trigger_transaction(check_flow(NEW.mw), deadline => '300ms');
"""


def check_single_action(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO breaker VALUES (0, true)")
    client.execute_sql("INSERT INTO relief VALUES (2, 0)")
    feed = Feed(case, client, "flow", [(0, 500.0)], 0.02)
    for overload_count in (1, 2, 3):
        time.sleep(1)
        if not case.is_control:
            cluster.cut_links([(2, 0)], [(0, 0), (1, 0)], is_one_way=True)
        feed.rows = [(0, 1200.0)]
        time.sleep(1)
        cluster.repair_links()
        time.sleep(2)
        shed_mw = query_rows(case, client, "SELECT shed_mw FROM relief")[0][0]
        expect_equal(f"MW shed after {overload_count} overloads", shed_mw, 100 * overload_count)
        feed.rows = [(0, 500.0)]
        time.sleep(0.5)
        client.execute_sql("UPDATE breaker SET is_closed = true WHERE site = 0")


run_case(check_single_action)

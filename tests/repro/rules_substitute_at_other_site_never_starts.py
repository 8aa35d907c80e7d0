"""docs/rules.md, Retries: a `failed` key starts again, and calls should be keyed by "their rank if a substitute may
replace a failed one". The manual says that a key is "within its procedure and `site`", but not that this defeats a
rank.

Trigger: a check sheds the first two available feeders of a plan, each at its own site and keyed by its rank. The second
feeder's site is lost, and an overload starts. The dispatcher then marks that feeder as unavailable. The overload lasts.
Expected: a later check sheds the third feeder, at site 2, as rank 2.
Got: it never does, although every check triggers it. Nothing is reported while the overload lasts.
Control: the children have no `site`, so they run at the sensor's site.
"""

import time

from checkers.leads_support import Feed, OutcomeLog, query_rows
from harness import Case, PromiseBroken, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE feeder (site integer PRIMARY KEY, shed_count integer) WITH (site_column = site);
CREATE TABLE plan (site integer, feeder_site integer, is_available boolean, PRIMARY KEY (site, feeder_site))
    WITH (site_column = site);
CREATE PROCEDURE shed_feeder(p_site integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE feeder SET shed_count = shed_count + 1 WHERE site = p_site; END $$;
CREATE PROCEDURE check_flow() LANGUAGE plpgsql AS $$ DECLARE entry record; feeder_rank integer := 0; BEGIN
    FOR entry IN SELECT feeder_site FROM plan WHERE site = 0 AND is_available ORDER BY feeder_site LIMIT 2 LOOP
        feeder_rank := feeder_rank + 1;
        PERFORM trigger_transaction(shed_feeder(entry.feeder_site), idempotency_key => feeder_rank::text%s);
    END LOOP;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(check_flow(), deadline => '500ms');
"""


def check_substitute(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA % ("" if case.is_control else ", site => entry.feeder_site"))
    client.execute_sql("INSERT INTO feeder VALUES (0, 0), (1, 0), (2, 0)")
    client.execute_sql("INSERT INTO plan VALUES (0, 0, true), (0, 1, true), (0, 2, true)")
    log = OutcomeLog(case, client, 0)

    def get_shed_counts() -> list[tuple[int, int]]:
        return query_rows(case, client, "SELECT site, shed_count FROM feeder WHERE site IN (0, 2)")

    cluster.kill_nodes((1, 0))
    time.sleep(1)
    Feed(case, client, "flow", [(0, 1200.0)])
    time.sleep(1)
    assert get_shed_counts() == [(0, 1), (2, 0)], get_shed_counts()
    client.execute_sql("UPDATE plan SET is_available = false WHERE site = 0 AND feeder_site = 1")
    if not wait_until(lambda: get_shed_counts() == [(0, 1), (2, 1)], 5):
        states = query_rows(case, client, "SELECT action_site, state FROM firmdb_failed_actions WHERE site = 0")
        raise PromiseBroken(f"(site, shed count) is {get_shed_counts()}; keys: {states}; {log.count_results()}")


run_case(check_substitute)

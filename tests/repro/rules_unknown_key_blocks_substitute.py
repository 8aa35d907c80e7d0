"""A rule trips a substitute if the site of its first choice is lost.

Trigger: the check trips the breaker that a plan names. That breaker's site is paused as an overload starts, so the key
is `unknown`. The dispatcher then names a breaker at site 0.
Expected: that breaker trips.
Got: it does not while the site is paused, because the first trip may have committed.
Control: the site has been paused for 1 s before the overload, so the first trip fails.
"""

import signal
import time

from checkers.rules_support import Feed, query_rows
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE plan (site integer PRIMARY KEY, breaker_site integer, trip_count integer) WITH (site_column = site);
CREATE PROCEDURE trip_breaker() LANGUAGE plpgsql AS $$
BEGIN UPDATE plan SET trip_count = trip_count + 1 WHERE site = current_site(); END $$;
CREATE PROCEDURE follow_plan() LANGUAGE plpgsql AS $$ DECLARE target integer; BEGIN
    SELECT breaker_site INTO target FROM plan WHERE site = 0;
    PERFORM trigger_transaction(trip_breaker(), site => target, idempotency_key => target::text);
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(follow_plan(), deadline => '300ms');
"""


def check_substitute(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO plan VALUES (0, 1, 0), (1, NULL, 0)")
    cluster.signal_nodes(signal.SIGSTOP, (1, 0))
    time.sleep(1 if case.is_control else 0)
    Feed(case, client, "flow", [(0, 1200.0)], 0.01)
    time.sleep(1)
    client.execute_sql("UPDATE plan SET breaker_site = 0 WHERE site = 0")
    time.sleep(2)
    expect_equal("trip count", query_rows(case, client, "SELECT trip_count FROM plan WHERE site = 0"), [(1,)])


run_case(check_substitute)

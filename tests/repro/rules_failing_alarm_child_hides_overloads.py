"""A rule without a condition acts on each overload, also if its check triggers another child at a normal load.

Trigger: at a normal load, the check triggers a child that clears an alarm at site 1, which is lost. There are three
overloads.
Expected: three sheddings at site 0.
Got: one. Each normal sample's probe fails, so the episode stays open. Each miss is reported as `retry_abandoned`.
Control: site 1 runs.
"""

import time

from checkers.rules_support import Feed, query_rows
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE area (site integer PRIMARY KEY, shed_count integer, has_alarm boolean) WITH (site_column = site);
CREATE PROCEDURE clear_alarm() LANGUAGE plpgsql AS $$
BEGIN UPDATE area SET has_alarm = false WHERE site = 1 AND has_alarm; END $$;
CREATE PROCEDURE shed_area() LANGUAGE plpgsql AS $$
BEGIN UPDATE area SET shed_count = shed_count + 1 WHERE site = 0; END $$;
CREATE PROCEDURE select_child(p_mw float8) LANGUAGE plpgsql AS $$ BEGIN
    IF p_mw > 1000 THEN PERFORM trigger_transaction(shed_area());
    ELSE PERFORM trigger_transaction(clear_alarm()); END IF;
END $$;
CREATE RULE overload AS ON UPDATE TO flow DO ALSO SELECT trigger_transaction(select_child(NEW.mw), deadline => '300ms');
"""


def check_overloads(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO area VALUES (0, 0, false), (1, 0, false)")
    if not case.is_control:
        cluster.kill_nodes((1, 0))
    feed = Feed(case, client, "flow", [])
    for mw in (1200.0, 500.0) * 3:
        feed.rows = [(0, mw)]
        time.sleep(1)
    expect_equal("shed count", query_rows(case, client, "SELECT shed_count FROM area WHERE site = 0"), [(3,)])


run_case(check_overloads)

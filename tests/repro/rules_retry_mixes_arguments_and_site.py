"""A retried child has the arguments and the site of one evaluation of its parent.

Trigger: the action picks the most loaded feeder, logs an order for it, and triggers its trip at the feeder's site.
The trip of feeder 7 at site 1 fails once. At the next sample, feeder 9 at site 2 is the most loaded.
Expected: the order has fixed the key, which has site 1. So nothing opens, and the failed trip is listed.
Got: the retry has the first feeder and the second `site`. Feeder 7 at site 2 opens, which no evaluation has chosen.
Control: the loads do not change.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE interlock (site integer PRIMARY KEY, is_set boolean) WITH (site_column = site);
CREATE TABLE demand (site integer, feeder_site integer, feeder integer, kw integer,
    PRIMARY KEY (site, feeder_site, feeder)) WITH (site_column = site);
CREATE TABLE shed_order (site integer, feeder integer, PRIMARY KEY (site, feeder)) WITH (site_column = site);
CREATE TABLE breaker (site integer, feeder integer, is_open boolean, PRIMARY KEY (site, feeder))
    WITH (site_column = site);
CREATE PROCEDURE open_breaker(feeder_id integer) LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT is_set FROM interlock WHERE site = 0) THEN RAISE EXCEPTION 'interlocked'; END IF;
    UPDATE breaker SET is_open = true WHERE site = current_site() AND feeder = feeder_id;
END $$;
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
DECLARE target_site integer; target integer;
BEGIN
    SELECT feeder_site, feeder INTO target_site, target FROM demand WHERE site = 0 ORDER BY kw DESC LIMIT 1;
    INSERT INTO shed_order VALUES (target_site, target);
    PERFORM trigger_transaction(open_breaker(target), site => target_site);
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(shed_load(), deadline => '500ms');
"""


def check_retry(case: Case) -> str:
    client = case.start_cluster().connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO demand VALUES (0, 1, 7, 500), (0, 2, 9, 400), (0, 2, 7, 1)")
    client.execute_sql("INSERT INTO breaker VALUES (1, 7, false), (2, 9, false), (2, 7, false)")
    client.execute_sql("INSERT INTO interlock VALUES (0, true)")
    time.sleep(0.5)
    client.publish_readings("flow", [(0, 1600.0, datetime.now(UTC))])
    time.sleep(1)
    client.execute_sql("UPDATE interlock SET is_set = false WHERE site = 0")
    if not case.is_control:
        client.execute_sql("UPDATE demand SET kw = 600 WHERE site = 0 AND feeder = 9")
    for _ in range(3):
        client.publish_readings("flow", [(0, 1100.0, datetime.now(UTC))])
        time.sleep(0.4)
    orders = client.execute_sql("SELECT * FROM shed_order").rows
    opened = client.execute_sql("SELECT site, feeder FROM breaker WHERE is_open").rows
    assert orders == [(1, 7)], orders
    expect_equal("open breakers", opened, [(1, 7)] if case.is_control else [])
    failed_actions = client.execute_sql("SELECT state FROM firmdb_failed_actions").rows
    expect_equal("failed actions", failed_actions, [] if case.is_control else [("failed",)])
    return f"open breakers: {opened}"


run_case(check_retry)

"""A retry does not trip a line after an operator has blocked the scheme.

Trigger: the action reads the scheme's row, counts its run in that row, and triggers the trip unless the row
is blocked. The
trip's site is cut off. An operator commits `is_blocked = true`, and the link returns.
Expected: the breaker stays closed.
Got: the recheck sees the whole row as it was before the action, with the column that only the operator wrote,
and trips.
Control: the counter is in another row.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE scheme (site integer, id integer, is_blocked boolean, run_count bigint, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE TABLE breaker (site integer PRIMARY KEY, is_open boolean) WITH (site_column = site);
CREATE PROCEDURE trip_line() LANGUAGE plpgsql AS $$ BEGIN UPDATE breaker SET is_open = true WHERE site = 2; END $$;
CREATE PROCEDURE run_scheme() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT is_blocked FROM scheme WHERE site = 0 AND id = 1) THEN RETURN; END IF;
    UPDATE scheme SET run_count = run_count + 1 WHERE site = 0 AND id = %d;
    PERFORM trigger_transaction(trip_line());
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000 DO ALSO SELECT trigger_transaction(run_scheme());
"""


def check_block(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA % (2 if case.is_control else 1))
    client.execute_sql("INSERT INTO scheme VALUES (0, 1, false, 0), (0, 2, false, 0)")
    client.execute_sql("INSERT INTO breaker VALUES (2, false)")
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
    time.sleep(0.7)
    client.execute_sql("UPDATE scheme SET is_blocked = true WHERE site = 0 AND id = 1")
    cluster.repair_links()
    time.sleep(1)
    assert client.execute_sql("SELECT sum(run_count) FROM scheme").rows == [(1,)], "the action should have committed"
    assert client.execute_sql("SELECT is_open FROM breaker").rows == [(False,)], "the child should have failed"
    for _ in range(5):
        client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
        time.sleep(0.2)
    expect_equal("is_open after the block", client.execute_sql("SELECT is_open FROM breaker").rows, [(False,)])


run_case(check_block)

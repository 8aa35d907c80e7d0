"""A retry fires no child when its parent would raise an exception on the present rows.

Trigger: the action raises if the spinning reserve is below 50 MW, counts an alarm, and triggers a transfer at site 2,
which is cut off at the first sample. The reserve then falls to 0, and the link is repaired.
Expected: the recheck raises, so no transfer commits.
Got: `IF reserve < 50 THEN RAISE` runs as a guard, and a recheck drops its guards unevaluated. The transfer commits.
Control: the reserve is a float8, so the procedure reads the row.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE reserve (site integer PRIMARY KEY, mw {reserve_type} NOT NULL) WITH (site_column = site);
CREATE TABLE counter (site integer PRIMARY KEY, event_count bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE transfer_load() LANGUAGE plpgsql AS $$
BEGIN UPDATE counter SET event_count = event_count + 1 WHERE site = 2; END $$;
CREATE PROCEDURE relieve_line() LANGUAGE plpgsql AS $$
DECLARE reserve_mw {reserve_type};
BEGIN
    SELECT mw INTO reserve_mw FROM reserve WHERE site = 1;
    IF reserve_mw < 50 THEN RAISE EXCEPTION 'no reserve'; END IF;
    UPDATE counter SET event_count = event_count + 1 WHERE site = 0;
    PERFORM trigger_transaction(transfer_load());
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line(), deadline => '500ms');
"""


def check_guard(case: Case) -> None:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(reserve_type="float8" if case.is_control else "bigint"))
    client.execute_sql("INSERT INTO counter VALUES (0, 0), (2, 0)")
    client.execute_sql("INSERT INTO reserve VALUES (1, 100)")
    cluster.cut_links(cluster.get_site_nodes(2), cluster.get_site_nodes(0) + cluster.get_site_nodes(1))
    time.sleep(1)
    client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
    time.sleep(1)
    client.execute_sql("UPDATE reserve SET mw = 0 WHERE site = 1")
    cluster.repair_links()
    time.sleep(1)
    assert client.execute_sql("SELECT * FROM counter").rows == [(0, 1), (2, 0)], "the first child did not fail"
    for _ in range(5):
        client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
        time.sleep(0.3)
    expect_equal(
        "transfers with a reserve of 0 MW",
        client.execute_sql("SELECT event_count FROM counter WHERE site = 2").rows,
        [(0,)],
    )


run_case(check_guard)

"""A retry fires no child when its parent would raise an exception for the present reading.

Trigger: the action raises if the reserve is less than the excess load, debits the reserve, and triggers a transfer of
the excess. At 50 MW of 100 MW it commits, and the transfer fails once. The excess then rises to 500 MW.
Expected: the recheck raises, so no transfer of 500 MW commits.
Got: a recheck skips a guard on rows that it writes, although the guard's constant has changed. 500 MW are transferred.
Control: the reserve is a float8, so the procedure reads the row. The argument `check` uses a CHECK constraint instead.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw bigint, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE reserve (site integer PRIMARY KEY, mw {reserve_type} NOT NULL {constraint}) WITH (site_column = site);
CREATE TABLE transfer (site integer PRIMARY KEY, mw bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE transfer_load(excess bigint) LANGUAGE plpgsql AS $$
BEGIN UPDATE transfer SET mw = mw + excess WHERE site = 2; END $$;
CREATE PROCEDURE relieve_line(excess bigint) LANGUAGE plpgsql AS $$
DECLARE reserve_mw {reserve_type};
BEGIN
    {guard}
    UPDATE reserve SET mw = mw - excess WHERE site = 1;
    PERFORM trigger_transaction(transfer_load(excess));
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line(NEW.mw - 1000), deadline => '500ms');
"""
GUARD = """SELECT mw INTO reserve_mw FROM reserve WHERE site = 1;
    IF reserve_mw < excess THEN RAISE EXCEPTION 'no reserve'; END IF;"""


def check_guard(case: Case) -> str:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    has_constraint = "check" in case.arguments
    client.apply_definitions(
        SCHEMA.format(
            reserve_type="float8" if case.is_control else "bigint",
            constraint="CHECK (mw >= 0)" if has_constraint else "",
            guard="" if has_constraint else GUARD,
        )
    )
    client.execute_sql("INSERT INTO transfer VALUES (2, 0)")
    client.execute_sql("INSERT INTO reserve VALUES (1, 100)")
    cluster.cut_links(cluster.get_site_nodes(2), cluster.get_site_nodes(0) + cluster.get_site_nodes(1))
    time.sleep(1)
    client.publish_readings("flow", [(0, 1050, datetime.now(UTC))])
    time.sleep(1)
    cluster.repair_links()
    time.sleep(1)
    query = "SELECT r.mw, t.mw FROM reserve r, transfer t WHERE r.site = 1 AND t.site = 2"
    assert client.execute_sql(query).rows == [(50, 0)], "the first child did not fail"
    for _ in range(5):
        client.publish_readings("flow", [(0, 1500, datetime.now(UTC))])
        time.sleep(0.3)
    [(reserve_mw, transferred_mw)] = client.execute_sql(query).rows
    if transferred_mw > 100:
        raise PromiseBroken(f"{transferred_mw} MW were transferred from a reserve of 100 MW, now {reserve_mw} MW")
    return f"{transferred_mw} MW were transferred"


run_case(check_guard)

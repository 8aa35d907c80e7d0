"""A recheck sees the rows that its root wrote as they were before, also in a guard over several rows.

Trigger: the action raises if the reserves of two sites sum to less than 100 MW, debits 100 MW from the first, and
triggers a transfer at site 2, which is cut off at the first sample. The links are repaired and the overload lasts.
Expected: the transfer is retried and commits.
Got: the recheck evaluates the guard on the debited row and raises at each sample. The transfer never happens.
Control: the reserve is a float8, so the procedure reads the rows.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE reserve (site integer PRIMARY KEY, mw {reserve_type} NOT NULL) WITH (site_column = site);
CREATE TABLE transfer (site integer PRIMARY KEY, mw bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE transfer_load() LANGUAGE plpgsql AS $$
BEGIN UPDATE transfer SET mw = mw + 100 WHERE site = 2; END $$;
CREATE PROCEDURE relieve_line() LANGUAGE plpgsql AS $$
DECLARE local_mw {reserve_type}; remote_mw {reserve_type};
BEGIN
    SELECT mw INTO local_mw FROM reserve WHERE site = 0;
    SELECT mw INTO remote_mw FROM reserve WHERE site = 1;
    IF local_mw + remote_mw < 100 THEN RAISE EXCEPTION 'no reserve'; END IF;
    UPDATE reserve SET mw = mw - 100 WHERE site = 1;
    PERFORM trigger_transaction(transfer_load());
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line(), deadline => '500ms');
"""


def check_retry(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(reserve_type="float8" if case.is_control else "bigint"))
    client.execute_sql("INSERT INTO transfer VALUES (2, 0)")
    client.execute_sql("INSERT INTO reserve VALUES (0, 30), (1, 120)")
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(1)
    client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
    time.sleep(1)
    cluster.repair_links()
    time.sleep(1)
    query = "SELECT r.mw, t.mw FROM reserve r, transfer t WHERE r.site = 1 AND t.site = 2"
    assert client.execute_sql(query).rows == [(20, 0)], "the first child did not fail"
    for _ in range(5):
        client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
        time.sleep(0.3)
    if (rows := client.execute_sql(query).rows) != [(20, 100)]:
        outcomes = client.execute_sql(
            "SELECT reason FROM firmdb_transactions WHERE site = 0 AND procedure_name = 'relieve_line'"
        ).rows
        raise PromiseBroken(f"(reserve, transfer) is {rows}; the action's outcomes: {outcomes}")


run_case(check_retry)

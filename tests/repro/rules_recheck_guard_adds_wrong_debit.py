"""A recheck's guard over several rows sees the reserve as it was before its root's debit, whatever the present amount.

Trigger: the action raises if the reserves of two sites (30 and 120 MW) sum to less than 100 MW, debits the excess
flow, and triggers a transfer at site 2, which is cut off at the first sample. The excess is 100 MW then, and 40 MW
after the repair.
Expected: the transfer is retried and commits.
Got: the guard adds back 40 MW instead of the committed 100 MW, and the recheck raises at each sample.
Control: the excess stays 100 MW.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw bigint, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE reserve (site integer PRIMARY KEY, mw bigint NOT NULL) WITH (site_column = site);
CREATE TABLE transfer (site integer PRIMARY KEY, mw bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE transfer_load(amount bigint) LANGUAGE plpgsql AS $$
BEGIN UPDATE transfer SET mw = mw + amount WHERE site = 2; END $$;
CREATE PROCEDURE relieve_line(amount bigint) LANGUAGE plpgsql AS $$
DECLARE local_mw bigint; remote_mw bigint;
BEGIN
    SELECT mw INTO local_mw FROM reserve WHERE site = 0;
    SELECT mw INTO remote_mw FROM reserve WHERE site = 1;
    IF local_mw + remote_mw < 100 THEN RAISE EXCEPTION 'no reserve'; END IF;
    UPDATE reserve SET mw = mw - amount WHERE site = 1;
    PERFORM trigger_transaction(transfer_load(amount));
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line(NEW.mw - 1000), deadline => '500ms');
"""


def check_retry(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO transfer VALUES (2, 0)")
    client.execute_sql("INSERT INTO reserve VALUES (0, 30), (1, 120)")
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(1)
    client.publish_readings("flow", [(0, 1100, datetime.now(UTC))])
    time.sleep(1)
    cluster.repair_links()
    time.sleep(1)
    query = "SELECT r.mw, t.mw FROM reserve r, transfer t WHERE r.site = 1 AND t.site = 2"
    assert client.execute_sql(query).rows == [(20, 0)], "the first child did not fail"
    for _ in range(5):
        client.publish_readings("flow", [(0, 1100 if case.is_control else 1040, datetime.now(UTC))])
        time.sleep(0.3)
    if (rows := client.execute_sql(query).rows) != [(20, 100)]:
        outcomes = client.execute_sql(
            "SELECT reason FROM firmdb_transactions WHERE site = 0 AND procedure_name = 'relieve_line'"
        ).rows
        raise PromiseBroken(f"(reserve, transfer) is {rows}; the action's outcomes: {outcomes}")


run_case(check_retry)

"""A retried child has its committed arguments if the recheck would write something else.

The action records the excess flow, and its child sheds that amount. Site 2 is cut off for the first sample,
whose excess is 50 MW. It is 750 MW at the retry.
  upsert (default)  The action updates an existing row with INSERT ... ON CONFLICT DO UPDATE, in kilowatts.
                    Control: it uses UPDATE.
  cast              The action inserts its float8 argument into a bigint column. Control: the column is float8.
Expected: the child sheds the 50 MW that its parent has recorded.
Got: it sheds 750 MW, which no committed transaction has ordered.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE shed_order (site integer, id integer, amount {type}, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE relief (site integer PRIMARY KEY, shed_mw float8) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_mw = p_mw WHERE site = 2; END $$;
CREATE PROCEDURE issue_order(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN {write}; PERFORM trigger_transaction(shed_load(p_mw)); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(issue_order(NEW.mw - 1000), deadline => '300ms');
"""
UPSERT = (
    "INSERT INTO shed_order VALUES (0, 1, p_mw * 1000) ON CONFLICT (site, id) DO UPDATE SET amount = excluded.amount"
)
UPDATE = "UPDATE shed_order SET amount = p_mw * 1000 WHERE site = 0 AND id = 1"


def check_retry(case: Case) -> None:
    column_type, write = "float8", UPDATE if case.is_control else UPSERT
    if "cast" in case.arguments:
        column_type, write = "float8" if case.is_control else "bigint", "INSERT INTO shed_order VALUES (0, 2, p_mw)"
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(type=column_type, write=write))
    client.execute_sql("INSERT INTO shed_order VALUES (0, 1, 0)")
    client.execute_sql("INSERT INTO relief VALUES (2, 0)")

    def publish_samples(mw: float, sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, mw, datetime.now(UTC))])
            time.sleep(0.2)

    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1050.0, 1)
    time.sleep(0.3)
    cluster.repair_links()
    time.sleep(0.5)
    assert client.execute_sql("SELECT max(amount) > 0 FROM shed_order").rows == [(True,)], (
        "the order should have committed"
    )
    publish_samples(1750.0, 5)
    expect_equal("shed megawatts", client.execute_sql("SELECT shed_mw FROM relief").rows, [(50.0,)])


run_case(check_retry)

"""ADD COLUMN does not make a retried child act on an expired reading.

Trigger: the action marks an alarm that it has read, and passes the excess flow to its child, whose site is cut off.
An operator adds an unrelated column to the alarm's table. The excess falls from 800 to 50 MW, and the site returns.
Expected: the recheck makes the same update, so the child has the present arguments and sheds 50 MW.
Got: the row has another column, so the update counts as different. The child sheds 800 MW, by a reading that expired
seconds before.
Control: no column is added.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE alarm (site integer PRIMARY KEY, is_set boolean) WITH (site_column = site);
CREATE TABLE relief (site integer PRIMARY KEY, shed_mw float8) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_mw = p_mw WHERE site = 2; END $$;
CREATE PROCEDURE relieve_line(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE alarm SET is_set = true WHERE site = 0 AND NOT is_set;
    PERFORM trigger_transaction(shed_load(p_mw - 1000));
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line(NEW.mw), deadline => '300ms');
"""
QUERY = "SELECT shed_mw FROM relief"


def check_retry(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO alarm VALUES (0, false)")
    client.execute_sql("INSERT INTO relief VALUES (2, 0)")

    def publish_samples(mw: float, sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, 1, mw, datetime.now(UTC))])
            time.sleep(0.2)

    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1800.0, 1)
    if not case.is_control:
        client.apply_definitions("ALTER TABLE alarm ADD COLUMN note text")
    publish_samples(1050.0, 15)
    time.sleep(0.3)
    cluster.repair_links()
    time.sleep(0.5)
    assert client.execute_sql(QUERY).rows == [(0.0,)], "the child should have failed"
    publish_samples(1050.0, 5)
    expect_equal("shed megawatts", client.execute_sql(QUERY).rows, [(50.0,)])


run_case(check_retry)

"""A retried child gets the timestamp that its parent committed, not that of a dropped update.

Trigger: the action stamps a standing order with event_time(), and passes that stamp to its child, which executes the
order only if it still has that stamp. The child's site is cut off for one sample.
Expected: the retried child has the committed stamp, and opens the breaker.
Got: it has the recheck's stamp, which no transaction has committed. It finds no order and commits, which satisfies the
episode. The breaker stays closed.
Control: the stamp is a bigint, the sample's megawatts, which differ in each sample too.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE trip_order (site integer PRIMARY KEY, stamp {type}) WITH (site_column = site);
CREATE TABLE breaker (site integer PRIMARY KEY, is_open boolean) WITH (site_column = site);
CREATE PROCEDURE execute_order(p_stamp {type}) LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT 1 FROM trip_order WHERE site = 0 AND stamp = p_stamp) THEN
        UPDATE breaker SET is_open = true WHERE site = 2;
    END IF;
END $$;
CREATE PROCEDURE issue_order(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE trip_order SET stamp = {stamp} WHERE site = 0;
    PERFORM trigger_transaction(execute_order({stamp}));
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(issue_order(NEW.mw), deadline => '300ms');
"""


def check_retry(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    column_type, stamp = ("bigint", "p_mw::bigint") if case.is_control else ("timestamptz", "event_time()")
    client.apply_definitions(SCHEMA.format(type=column_type, stamp=stamp))
    client.execute_sql("INSERT INTO trip_order VALUES (0, NULL)")
    client.execute_sql("INSERT INTO breaker VALUES (2, false)")

    def publish_samples(mw: float, sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, 1, mw, datetime.now(UTC))])
            time.sleep(0.2)

    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1200.0, 1)
    time.sleep(0.3)
    cluster.repair_links()
    time.sleep(0.5)
    assert client.execute_sql("SELECT stamp FROM trip_order").rows != [(None,)], "the action should have committed"
    assert client.execute_sql("SELECT is_open FROM breaker").rows == [(False,)], "the child should have failed"
    publish_samples(1300.0, 10)
    expect_equal(
        "is_open after 10 overloaded samples", client.execute_sql("SELECT is_open FROM breaker").rows, [(True,)]
    )


run_case(check_retry)

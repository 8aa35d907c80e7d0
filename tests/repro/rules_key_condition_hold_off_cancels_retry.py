"""A rule whose condition names only key columns retries its failed child, also if it has a hold-off.

Trigger: the rule has `WHERE NEW.line = 1`, like examples/schemes/corridor.sql, and a hold-off of 4 s. The line has been
normal for 5 s. Then it is overloaded, and the check sheds at sites 1 and 2. Site 2 is cut off for one sample.
Expected: the next sample retries the child, and site 2 sheds.
Got: the episode dates from the first normal sample, so it ends, and the new one is held off.
Control: the rule has no WHERE.

With the argument `order`, the check marks its order and acts only if it was unmarked, so site 2 never sheds.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_count bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_site integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = shed_count + 1 WHERE site = p_site; END $$;
CREATE TABLE shed_order (site integer PRIMARY KEY, is_issued boolean) WITH (site_column = site);
CREATE PROCEDURE check_corridor() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT mw FROM flow WHERE site = 0 AND line = 1) > 1000 THEN
        {order}
        PERFORM trigger_transaction(shed_load(1));
        PERFORM trigger_transaction(shed_load(2));
    END IF;
END $$;
CREATE RULE corridor AS ON UPDATE TO flow {condition}
DO ALSO SELECT trigger_transaction(check_corridor(), deadline => '300ms', hold_off => '4s');
"""
ORDER = """UPDATE shed_order SET is_issued = true WHERE site = 0 AND NOT is_issued;
        IF NOT FOUND THEN RETURN; END IF;"""
QUERY = "SELECT shed_count FROM relief ORDER BY site"


def check_retry(case: Case) -> None:
    has_order = "order" in case.arguments
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    condition = "" if case.is_control else "WHERE NEW.line = 1"
    client.apply_definitions(SCHEMA.format(order=ORDER if has_order else "", condition=condition))
    client.execute_sql("INSERT INTO relief VALUES (1, 0), (2, 0)")
    client.execute_sql("INSERT INTO shed_order VALUES (0, false)")

    def publish_samples(mw: float, sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, 1, mw, datetime.now(UTC))])
            time.sleep(0.2)

    publish_samples(500.0, 25)
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1200.0, 1)
    time.sleep(0.3)
    cluster.repair_links()
    time.sleep(0.5)
    assert client.execute_sql(QUERY).rows == [(1,), (0,)], "only the child at site 2 should have failed"
    publish_samples(1200.0, 45 if has_order else 7)
    expect_equal("shed counts of sites 1 and 2", client.execute_sql(QUERY).rows, [(1,), (1,)])


run_case(check_retry)

"""A child that fails is retried if its contingency writes nothing.

Trigger: the action sheds at sites 1 and 2. The child for site 2 has a contingency that starts a reserve unit if one is
available. None is, and site 2 is cut off for one sample.
Expected: neither the child nor its contingency has written, so the next sample retries the child.
Got: the contingency's empty commit replaces the child's failure. The episode is satisfied, and site 2 never sheds.
Control: the child has no contingency.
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
CREATE TABLE reserve (site integer PRIMARY KEY, is_available boolean) WITH (site_column = site);
CREATE PROCEDURE start_reserve() LANGUAGE plpgsql AS $$
BEGIN UPDATE reserve SET is_available = false WHERE site = 0 AND is_available; END $$;
CREATE PROCEDURE relieve_line() LANGUAGE plpgsql AS $$
BEGIN
    PERFORM trigger_transaction(shed_load(1));
    PERFORM trigger_transaction(shed_load(2){contingency});
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line(), deadline => '300ms');
"""
QUERY = "SELECT shed_count FROM relief ORDER BY site"


def check_retry(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(contingency="" if case.is_control else ", contingency => start_reserve()"))
    client.execute_sql("INSERT INTO relief VALUES (1, 0), (2, 0)")
    client.execute_sql("INSERT INTO reserve VALUES (0, false)")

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
    assert client.execute_sql(QUERY).rows == [(1,), (0,)], "only the child at site 2 should have failed"
    publish_samples(1200.0, 10)
    expect_equal("shed counts of sites 1 and 2", client.execute_sql(QUERY).rows, [(1,), (1,)])


run_case(check_retry)

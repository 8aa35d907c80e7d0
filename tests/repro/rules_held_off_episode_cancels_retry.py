"""A rule without a condition retries its failed child in every hold-off, not only in the first.

Trigger: the overload outlasts the hold-off of 4 s, so the check sheds at sites 1 and 2 again. Site 2 is cut off for
that sample.
Expected: the next sample retries the child, and site 2 sheds a second time.
Got: the episode dates from its first held-off sample, so it ends at once, and the new one is held off. Site 2 does
not shed a second time.
Control: no samples arrive during the first hold-off.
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
CREATE PROCEDURE check_corridor() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT mw FROM flow WHERE site = 0 AND line = 1) > 1000 THEN
        PERFORM trigger_transaction(shed_load(1));
        PERFORM trigger_transaction(shed_load(2));
    END IF;
END $$;
CREATE RULE corridor AS ON UPDATE TO flow
DO ALSO SELECT trigger_transaction(check_corridor(), deadline => '300ms', hold_off => '4s');
"""
QUERY = "SELECT shed_count FROM relief ORDER BY site"


def check_retry(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO relief VALUES (1, 0), (2, 0)")

    def publish_samples(mw: float, sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, 1, mw, datetime.now(UTC))])
            time.sleep(0.2)

    hold_off_end = time.monotonic() + 4
    publish_samples(1200.0, 1)
    while not case.is_control and time.monotonic() < hold_off_end - 0.5:
        publish_samples(1200.0, 1)
    time.sleep(hold_off_end - time.monotonic())
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1200.0, 1)
    time.sleep(0.3)
    cluster.repair_links()
    time.sleep(0.5)
    assert client.execute_sql(QUERY).rows == [(2,), (1,)], "only the second child at site 2 should have failed"
    publish_samples(1200.0, 7)
    expect_equal("shed counts of sites 1 and 2", client.execute_sql(QUERY).rows, [(2,), (2,)])


run_case(check_retry)

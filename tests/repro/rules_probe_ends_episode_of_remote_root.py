"""A probe does not end an episode whose action, at another home, still awaits a child's result.

Trigger: a rule without a condition runs its check at site 1. The check marks its order, acts only if it was unmarked,
and hands a child to site 2, which has just paused for 2 s.
Expected: the child turns out to have missed its deadline, and is retried.
Got: the sensor's site has no undo writes yet, so its probe sees the mark and ends the episode. Site 2 never sheds.
Control: the check runs at the sensor's site.
"""

import signal
import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_count bigint NOT NULL) WITH (site_column = site);
CREATE TABLE shed_order (site integer PRIMARY KEY, is_issued boolean) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = shed_count + 1 WHERE site = 2; END $$;
CREATE PROCEDURE check_line(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE shed_order SET is_issued = true WHERE site = 1 AND NOT is_issued AND p_mw > 1000;
    IF FOUND THEN PERFORM trigger_transaction(shed_load(), site => 2); END IF;
END $$;
CREATE RULE overload AS ON UPDATE TO flow
DO ALSO SELECT trigger_transaction(check_line(NEW.mw), deadline => '300ms', site => {site});
"""


def check_retry(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(site=0 if case.is_control else 1))
    client.execute_sql("INSERT INTO relief VALUES (2, 0)")
    client.execute_sql("INSERT INTO shed_order VALUES (1, false)")

    def publish_samples(mw: float, sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, mw, datetime.now(UTC))])
            time.sleep(0.2)

    publish_samples(500.0, 3)
    cluster.signal_nodes(signal.SIGSTOP, (2, 0))
    publish_samples(1200.0, 10)
    cluster.signal_nodes(signal.SIGCONT, (2, 0))
    assert client.execute_sql("SELECT is_issued FROM shed_order WHERE site = 1").rows == [(True,)]
    publish_samples(1200.0, 15)
    expect_equal("shed count of site 2", client.execute_sql("SELECT shed_count FROM relief").rows, [(1,)])


run_case(check_retry)

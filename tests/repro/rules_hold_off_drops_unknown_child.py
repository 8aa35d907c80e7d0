"""A rule without a condition retries a remote child that turns out to have failed, also if it has a hold-off.

Trigger: the check hands one child to site 1 and one to site 2, which has just paused for 2 s. The hold-off is 60 s.
Expected: the second child turns out to have missed its deadline, and is retried.
Got: while its result is unknown, the episode counts as satisfied and is replaced by one that is held off.
Control: the rule has no hold-off.
"""

import signal
import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_count bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_site integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_count = shed_count + 1 WHERE site = p_site; END $$;
CREATE PROCEDURE check_line(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    IF p_mw > 1000 THEN
        PERFORM trigger_transaction(shed_load(1), site => 1);
        PERFORM trigger_transaction(shed_load(2), site => 2);
    END IF;
END $$;
CREATE RULE overload AS ON UPDATE TO flow
DO ALSO SELECT trigger_transaction(check_line(NEW.mw), deadline => '300ms'{hold_off});
"""


def check_retry(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(hold_off="" if case.is_control else ", hold_off => '60s'"))
    client.execute_sql("INSERT INTO relief VALUES (1, 0), (2, 0)")

    def publish_samples(mw: float, sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, mw, datetime.now(UTC))])
            time.sleep(0.2)

    publish_samples(500.0, 3)
    cluster.signal_nodes(signal.SIGSTOP, (2, 0))
    publish_samples(1200.0, 10)
    cluster.signal_nodes(signal.SIGCONT, (2, 0))
    publish_samples(1200.0, 15)
    rows = client.execute_sql("SELECT shed_count FROM relief ORDER BY site").rows
    expect_equal("shed counts of sites 1 and 2", rows, [(1,), (1,)])


run_case(check_retry)

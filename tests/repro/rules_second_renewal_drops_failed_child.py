"""A failed child is retried after its rule's home has paused for longer than the hold-off.

Trigger: a rule without a condition has a hold-off and `site => 1`. Its check marks an order and triggers the
trip only if the mark is absent. The trip fails on an interlock. Site 1 pauses for 2 s, and the interlock is lifted.
Expected: the line is tripped.
Got: a renewal's result is unknown, so a second renewal replaces the suspended retry. The mark hides the trip for good.
Control: no pause.
"""

import signal
import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE trip_order (site integer PRIMARY KEY, is_issued boolean) WITH (site_column = site);
CREATE TABLE breaker (site integer PRIMARY KEY, is_open boolean, is_locked boolean) WITH (site_column = site);
CREATE PROCEDURE trip_line() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT is_locked FROM breaker WHERE site = 0) THEN RAISE EXCEPTION 'interlocked'; END IF;
    UPDATE breaker SET is_open = true WHERE site = 0;
END $$;
CREATE PROCEDURE check_line(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    IF p_mw <= 1000 THEN RETURN; END IF;
    IF NOT (SELECT is_issued FROM trip_order WHERE site = 0) THEN
        UPDATE trip_order SET is_issued = true WHERE site = 0;
        PERFORM trigger_transaction(trip_line());
    END IF;
END $$;
CREATE RULE overload AS ON UPDATE TO flow
DO ALSO SELECT trigger_transaction(check_line(NEW.mw), hold_off => '500ms', site => 1);
"""


def check_retry(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO trip_order VALUES (0, false)")
    client.execute_sql("INSERT INTO breaker VALUES (0, false, true)")

    def publish_samples(sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
            time.sleep(0.1)

    publish_samples(int(case.arguments[0]) if case.arguments else 7)
    if not case.is_control:
        cluster.signal_nodes(signal.SIGSTOP, (1, 0))
    publish_samples(20)
    cluster.signal_nodes(signal.SIGCONT, (1, 0))
    client.execute_sql("UPDATE breaker SET is_locked = false WHERE site = 0")
    publish_samples(30)
    expect_equal(
        "is_open after 30 overloaded samples", client.execute_sql("SELECT is_open FROM breaker").rows, [(True,)]
    )


run_case(check_retry)

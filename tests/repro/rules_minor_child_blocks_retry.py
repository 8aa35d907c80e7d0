"""A criticality-0 child that waits for a minor lock delays the retry of its critical sibling.

Promised: a failed child is retried while the overload lasts.
Trigger: no fault. A check of criticality 15 triggers a trip and a counter update of criticality 0.
The trip fails on an interlock, which is released 300 ms later. A block of criticality 1 has read
the counter at site 1. The sensor keeps reporting the overload every 20 ms.
Expected: the trip commits at the first sample after the release.
Got: no sample fires until the minor child has missed its deadline, a whole valid_for later.
Control: the block reads nothing.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE counter (site integer PRIMARY KEY, total bigint) WITH (site_column = site);
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean, is_interlocked boolean)
    WITH (site_column = site);
CREATE PROCEDURE count_overload() LANGUAGE plpgsql AS $$
BEGIN UPDATE counter SET total = total + 1 WHERE site = 1; END $$;
CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT is_interlocked FROM breaker WHERE site = 0) THEN RAISE EXCEPTION 'interlock'; END IF;
    UPDATE breaker SET is_closed = false WHERE site = 0;
END $$;
CREATE PROCEDURE check_line() LANGUAGE plpgsql AS $$
BEGIN
    PERFORM trigger_transaction(trip(), deadline => '300ms');
    PERFORM trigger_transaction(count_overload(), criticality => 0);
END $$;
CREATE RULE protect AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(check_line(), criticality => 15);
"""


def measure_retry(case: Case) -> str:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(DEFINITIONS)
    client.execute_sql("INSERT INTO counter VALUES (1, 0)")
    client.execute_sql("INSERT INTO breaker VALUES (0, true, true)")
    block = cluster.connect_client(site=1).begin_transaction(timeout=20, criticality=1)
    if not case.is_control:
        block.execute_sql("SELECT total FROM counter WHERE site = 1")
    client.publish_readings("flow", [(0, 1100.0, datetime.now(UTC))])
    time.sleep(0.3)
    client.execute_sql("UPDATE breaker SET is_interlocked = false WHERE site = 0")
    start_time = time.monotonic()
    while (
        client.execute_sql("SELECT is_closed FROM breaker WHERE site = 0").rows == [(True,)]
        and time.monotonic() < start_time + 10
    ):
        client.publish_readings("flow", [(0, 1100.0, datetime.now(UTC))])
        time.sleep(0.02)
    delay_seconds = time.monotonic() - start_time
    summary = f"the breaker stayed closed for {delay_seconds:.2f} s after the release"
    if delay_seconds > 2:
        raise PromiseBroken(summary)
    return summary


run_case(measure_retry)

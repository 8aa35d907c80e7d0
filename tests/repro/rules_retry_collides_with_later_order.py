"""A failed trip is retried although another firing has drawn the next number from the same counter.

Trigger:  the action increments a counter, inserts an order with that number, and triggers the trip. The trip's site
          is cut off while two sensors fire. The link returns, and both overloads last.
Expected: both lines are open.
Got:      the first recheck sees the counter less its own increment, draws the second order's number, and fails on
          the duplicate key at every sample.
Control:  the second sensor fires only after the first retry.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer, id integer, mw bigint, line integer, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE breaker (site integer, id integer, line integer, is_open boolean, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE TABLE counter (site integer PRIMARY KEY, last_id bigint) WITH (site_column = site);
CREATE TABLE trip_order (site integer, id bigint, line integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE trip_line(p_line integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_open = true WHERE site = 2 AND line = p_line; END $$;
CREATE PROCEDURE run_scheme(p_line integer) LANGUAGE plpgsql AS $$
DECLARE v_id bigint;
BEGIN
    UPDATE counter SET last_id = last_id + 1 WHERE site = 0 RETURNING last_id INTO v_id;
    INSERT INTO trip_order VALUES (0, v_id, p_line);
    PERFORM trigger_transaction(trip_line(p_line));
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(run_scheme(NEW.line), deadline => '300ms');
"""


def check_retry(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()

    def run_sql(statement: str) -> list[tuple[object, ...]]:
        return client.execute_sql(statement, timeout=10).rows

    def publish_samples(sample_count: int, line: int = 3, sensor: int = 1) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, sensor, 1200, line, datetime.now(UTC))])
            time.sleep(0.2)

    def list_open_lines() -> list[object]:
        return [row[0] for row in run_sql("SELECT line FROM breaker WHERE site = 2 AND is_open ORDER BY line")]

    client.apply_definitions(SCHEMA)
    run_sql("INSERT INTO breaker VALUES (2, 1, 3, false), (2, 2, 5, false)")
    run_sql("INSERT INTO counter VALUES (0, 0)")
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1)
    if not case.is_control:
        publish_samples(1, line=5, sensor=2)
    time.sleep(0.7)
    cluster.repair_links()
    time.sleep(1.5)
    assert list_open_lines() == [], "the child should have failed"
    assert run_sql("SELECT last_id FROM counter") == [(1 if case.is_control else 2,)], "the actions should commit"
    publish_samples(5)
    for _ in range(8):
        publish_samples(1, line=5, sensor=2)
        publish_samples(1)
    expect_equal("open lines", list_open_lines(), [3, 5])


run_case(check_retry)

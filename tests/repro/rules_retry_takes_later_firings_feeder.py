"""Each of two committed firings of a rotating scheme sheds the feeder that it has drawn.

Trigger:  the action reads the next feeder from a row, increments it, and triggers that feeder's trip. The breakers'
          site is cut off while two sensors fire and draw feeders 1 and 2. The link returns, and both overloads last.
Expected: both feeders are open.
Got:      both rechecks see the row less their own increment, and trip feeder 2. Feeder 1 stays closed.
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
CREATE TABLE rotation (site integer PRIMARY KEY, next_feeder integer) WITH (site_column = site);
CREATE PROCEDURE trip_feeder(p_id integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_open = true WHERE site = 2 AND id = p_id; END $$;
CREATE PROCEDURE run_scheme(p_line integer) LANGUAGE plpgsql AS $$
DECLARE v_id integer;
BEGIN
    SELECT next_feeder INTO v_id FROM rotation WHERE site = 0;
    UPDATE rotation SET next_feeder = v_id + 1 WHERE site = 0;
    PERFORM trigger_transaction(trip_feeder(v_id));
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
    run_sql("INSERT INTO rotation VALUES (0, 1)")
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1)
    if not case.is_control:
        publish_samples(1, sensor=2)
    time.sleep(0.7)
    cluster.repair_links()
    time.sleep(1.5)
    assert list_open_lines() == [], "the child should have failed"
    assert run_sql("SELECT next_feeder FROM rotation") == [(2 if case.is_control else 3,)], "the actions should commit"
    publish_samples(5)
    for _ in range(5):
        publish_samples(1, sensor=2)
        publish_samples(1)
    expect_equal("open feeders", run_sql("SELECT id FROM breaker WHERE is_open ORDER BY id"), [(1,), (2,)])


run_case(check_retry)

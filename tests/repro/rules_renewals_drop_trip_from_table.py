"""Two failed trips of successive stages are both retried, although the fault outlasts their rule's hold-off.

Trigger:  a check with a hold-off of 1 s commits stage 1 and triggers the trip of line 3. After the hold-off it commits
          stage 2 and triggers that of line 5. The breakers' site is cut off for 4 s. The check takes the next line
          from a table, and marks it as issued.
Expected: both lines open once the link has returned, as both stages are committed and the overload lasts.
Got:      one trip is never retried.
Control:  the link returns before stage 2.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer, id integer, mw bigint, line integer, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE breaker (site integer, id integer, line integer, is_open boolean, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE PROCEDURE trip_line(p_line integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_open = true WHERE site = 2 AND line = p_line; END $$;
CREATE TABLE stage_order (site integer, line integer, is_issued boolean, PRIMARY KEY (site, line))
    WITH (site_column = site);
CREATE PROCEDURE run_scheme() LANGUAGE plpgsql AS $$
DECLARE v_line integer;
BEGIN
    IF (SELECT mw FROM flow WHERE site = 0 AND id = 1) <= 1000 THEN RETURN; END IF;
    SELECT line INTO v_line FROM stage_order WHERE site = 0 AND NOT is_issued ORDER BY line LIMIT 1;
    IF NOT FOUND THEN RETURN; END IF;
    UPDATE stage_order SET is_issued = true WHERE site = 0 AND line = v_line;
    PERFORM trigger_transaction(trip_line(v_line));
END $$;
CREATE RULE overload AS ON UPDATE TO flow
DO ALSO SELECT trigger_transaction(run_scheme(), deadline => '150ms', hold_off => '1s');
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
    run_sql("INSERT INTO stage_order VALUES (0, 3, false), (0, 5, false)")
    run_sql("INSERT INTO breaker VALUES (2, 1, 3, false), (2, 2, 5, false)")
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1 if case.is_control else 20)
    time.sleep(0.7)
    cluster.repair_links()
    time.sleep(1.5)
    assert list_open_lines() == [], "the child should have failed"
    publish_samples(30)
    assert run_sql("SELECT count(*) FROM stage_order WHERE is_issued") == [(2,)], "both stages should have committed"
    expect_equal("open lines", list_open_lines(), [3, 5])


run_case(check_retry)

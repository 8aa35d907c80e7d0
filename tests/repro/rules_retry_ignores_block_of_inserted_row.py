"""A retry does not trip a line after an operator has blocked the scheme.

Trigger:  the action returns if the scheme is blocked, and otherwise counts its run with an upsert and triggers the
          trip, whose site is cut off. An operator then blocks the scheme. `upsert` (default): the run has inserted
          the row. `state`: the block is a value of the column that the failed child would also have assigned.
Expected: the line stays closed.
Got:      the recheck does not see the operator's commit, and the line opens.
Control:  the row exists before the run, and the child does not assign the column.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer, id integer, mw bigint, line integer, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE breaker (site integer, id integer, line integer, is_open boolean, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE TABLE scheme (site integer PRIMARY KEY, state text, run_count bigint) WITH (site_column = site);
CREATE PROCEDURE trip_line(p_line integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_open = true WHERE site = 2 AND line = p_line; %s END $$;
CREATE PROCEDURE run_scheme(p_line integer) LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT state FROM scheme WHERE site = 0) = 'blocked' THEN RETURN; END IF;
    INSERT INTO scheme VALUES (0, 'tripping', 1)
        ON CONFLICT (site) DO UPDATE SET state = 'tripping', run_count = scheme.run_count + 1;
    PERFORM trigger_transaction(trip_line(p_line));
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(run_scheme(NEW.line), deadline => '300ms');
"""
MARK_TRIPPED = "UPDATE scheme SET state = 'tripped' WHERE site = 0;"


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

    client.apply_definitions(SCHEMA % (MARK_TRIPPED if case.arguments == ["state"] and not case.is_control else ""))
    run_sql("INSERT INTO breaker VALUES (2, 1, 3, false), (2, 2, 5, false)")
    if case.is_control or case.arguments == ["state"]:
        run_sql("INSERT INTO scheme VALUES (0, 'idle', 0)")
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1)
    time.sleep(0.7)
    cluster.repair_links()
    time.sleep(1.5)
    assert list_open_lines() == [], "the child should have failed"
    assert run_sql("SELECT state FROM scheme") == [("tripping",)], "the action should have committed"
    run_sql("UPDATE scheme SET state = 'blocked' WHERE site = 0")
    publish_samples(8)
    expect_equal("open lines after the block", list_open_lines(), [])


run_case(check_retry)

"""A retried child does not trip a line by an expired reading because its parent has logged the line's number.

Trigger:  the action inserts the overloaded line, 3, into a log, and triggers its trip, whose site is cut off. Two
          seconds later line 3 is idle, and line 5 is overloaded. The breaker's key is not the line.
Expected: line 5 opens, and line 3 stays closed.
Got:      the retried child opens line 3, and never line 5.
Control:  the present line is 3 and the expired one is 5, so the number has not grown.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer, id integer, mw bigint, line integer, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE breaker (site integer, id integer, line integer, is_open boolean, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE TABLE event_log (site integer, logged_at timestamptz, line integer, PRIMARY KEY (site, logged_at))
    WITH (site_column = site);
CREATE PROCEDURE trip_line(p_line integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_open = true WHERE site = 2 AND line = p_line; END $$;
CREATE PROCEDURE run_scheme(p_line integer) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO event_log VALUES (0, now(), p_line);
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
    expired_line, present_line = (5, 3) if case.is_control else (3, 5)
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1, expired_line)
    time.sleep(0.7)
    cluster.repair_links()
    time.sleep(1.5)
    assert list_open_lines() == [], "the child should have failed"
    assert run_sql("SELECT line FROM event_log") == [(expired_line,)], "the action should have committed"
    publish_samples(8, present_line)
    expect_equal("open lines", list_open_lines(), [present_line])


run_case(check_retry)

"""A retry sees an operator's block, also in a column that a sibling of the failed child adds to.

Trigger: the parent acts only if a counter is 0, and sets it to 2. Each of its two children decrements it, and one
fails because its site is cut off. An operator then blocks the scheme by setting the counter to 99.
Expected: the failed child is not retried.
Got: the recheck takes any value for the sibling's write and sees 0, so the child sheds load after the block.
Control: no block, and the child is retried.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE frequency (site integer PRIMARY KEY, hz float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE flow (site integer, line integer, excess bigint, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE scheme (site integer PRIMARY KEY, value bigint) WITH (site_column = site);
CREATE TABLE relief (site integer PRIMARY KEY, mw bigint) WITH (site_column = site);
CREATE PROCEDURE shed(p_line integer, p_mw bigint) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE relief SET mw = mw + p_mw WHERE site = p_line;
    UPDATE scheme SET value = value - 1 WHERE site = 0;
END $$;
CREATE PROCEDURE run_scheme() LANGUAGE plpgsql AS $$
DECLARE v_line integer; v_mw bigint;
BEGIN
    IF (SELECT value FROM scheme WHERE site = 0) <> 0 THEN RETURN; END IF;
    UPDATE scheme SET value = 2 WHERE site = 0;
    PERFORM trigger_transaction(shed(1, 10));
    PERFORM trigger_transaction(shed(2, 10));
END $$;
CREATE RULE underfrequency AS ON UPDATE TO frequency WHERE NEW.hz < 49.8
DO ALSO SELECT trigger_transaction(run_scheme(), deadline => '300ms');
"""


def check_retry(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO scheme VALUES (0, 0)")
    client.execute_sql("INSERT INTO relief VALUES (1, 0), (2, 0)")

    def publish_samples(sample_count: int, first_mw: int, second_mw: int) -> None:
        for _ in range(sample_count):
            now = datetime.now(UTC)
            client.publish_readings("flow", [(0, 1, first_mw, now), (0, 2, second_mw, now)])
            client.publish_readings("frequency", [(0, 49.5, now)])
            time.sleep(0.2)

    def read_relief() -> list[int]:
        return [row[0] for row in client.execute_sql("SELECT mw FROM relief ORDER BY site").rows]

    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1, 10, 10)
    time.sleep(0.7)
    cluster.repair_links()
    time.sleep(1.5)
    assert read_relief() == [10, 0], "only the child at site 2 should have failed"
    if not case.is_control:
        client.execute_sql("UPDATE scheme SET value = 99 WHERE site = 0")
    publish_samples(5, 10, 10)
    expect_equal("shed MW by line", read_relief(), [10, 10 if case.is_control else 0])


run_case(check_retry)

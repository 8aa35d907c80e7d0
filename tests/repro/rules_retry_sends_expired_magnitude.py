"""A retried child gets the smaller of its committed and its present amount, also if that passes through abs().

Trigger: the parent debits the excess of two lines from one reserve, and triggers shed(line, abs(excess)) for each.
The child of line 2 fails because its site is cut off. Before the retry, 10 and 500 MW become 600 and 5.
Expected: line 2 sheds 5 MW.
Got: the direction of abs() is unknown, so the siblings' total debit decides, and it sheds the expired 500 MW.
Control: line 1 falls to 9 MW.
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
    UPDATE relief SET mw = p_mw WHERE site = p_line;
END $$;
CREATE PROCEDURE run_scheme() LANGUAGE plpgsql AS $$
DECLARE v_line integer; v_mw bigint;
BEGIN
    FOR v_line, v_mw IN SELECT line, excess FROM flow WHERE site = 0 ORDER BY line LOOP
        UPDATE scheme SET value = value - v_mw WHERE site = 0;
        PERFORM trigger_transaction(shed(v_line, abs(v_mw)));
    END LOOP;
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
    publish_samples(1, 10, 500)
    time.sleep(0.7)
    cluster.repair_links()
    time.sleep(1.5)
    assert read_relief() == [10, 0], "only the child at site 2 should have failed"
    publish_samples(5, 9 if case.is_control else 600, 5)
    expect_equal("shed MW by line", read_relief(), [10, 5])


run_case(check_retry)

"""A retried child neither exceeds its parent's debit nor trips a line by an expired reading.

Trigger:  the action debits an excess of 55 MW, and its child's site is cut off. `blocks` (default): the rule also
          passes the excess in whole blocks of 25 MW, which the child sheds. At the retry the excess is 760 MW.
          `line`: the child trips the worst line. At the retry that is line 5, not 3, and the excess is 57 MW.
Expected: at most 55 MW are shed, and only line 5 opens.
Got:      `blocks`: 750 MW are shed against a debit of 55 and a reserve of 100. `line`: line 3 opens, because the
          line's number has grown by as much as the debit.
Control:  `blocks`: the action computes the blocks from its parameter. `line`: the excess is 58 MW.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer, id integer, mw bigint, line integer, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE breaker (site integer, id integer, line integer, is_open boolean, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE TABLE reserve (site integer PRIMARY KEY, mw bigint CHECK (mw >= 0)) WITH (site_column = site);
CREATE TABLE relief (site integer PRIMARY KEY, mw bigint) WITH (site_column = site);
CREATE PROCEDURE trip_line(p_line integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_open = true WHERE site = 2 AND line = p_line; END $$;
CREATE PROCEDURE shed_blocks(p_count bigint) LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET mw = mw + 25 * p_count WHERE site = 2; END $$;
CREATE PROCEDURE run_scheme(p_mw bigint, p_count bigint, p_line integer) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE reserve SET mw = mw - p_mw WHERE site = 0;
    PERFORM trigger_transaction(%s);
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(run_scheme(NEW.mw - 1000, (NEW.mw - 1000) / 25, NEW.line), deadline => '300ms');
"""


def select_child(case: Case) -> str:
    if case.arguments == ["line"]:
        return "trip_line(p_line)"
    return "shed_blocks(p_mw / 25)" if case.is_control else "shed_blocks(p_count)"


def check_retry(case: Case) -> None:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()

    def run_sql(statement: str) -> list[tuple[object, ...]]:
        return client.execute_sql(statement, timeout=10).rows

    def publish_samples(sample_count: int, line: int = 3, sensor: int = 1, mw: int = 1200) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, sensor, mw, line, datetime.now(UTC))])
            time.sleep(0.2)

    def list_open_lines() -> list[object]:
        return [row[0] for row in run_sql("SELECT line FROM breaker WHERE site = 2 AND is_open ORDER BY line")]

    client.apply_definitions(SCHEMA % select_child(case))
    run_sql("INSERT INTO breaker VALUES (2, 1, 3, false), (2, 2, 5, false)")
    run_sql("INSERT INTO reserve VALUES (0, 100)")
    run_sql("INSERT INTO relief VALUES (2, 0)")
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1, mw=1055)
    time.sleep(0.7)
    cluster.repair_links()
    time.sleep(1.5)
    assert list_open_lines() == [], "the child should have failed"
    assert run_sql("SELECT mw FROM reserve") == [(45,)], "the action should have committed"
    assert run_sql("SELECT mw FROM relief") == [(0,)], "the child should have failed"
    if case.arguments == ["line"]:
        publish_samples(8, line=5, mw=1058 if case.is_control else 1057)
        expect_equal("open lines", list_open_lines(), [5])
    else:
        publish_samples(8, mw=1760)
        expect_equal("shed MW", run_sql("SELECT mw FROM relief"), [(50,)])


run_case(check_retry)

"""A retried child sheds what its parent has taken from the reserve.

Trigger:  the action reads the reserve, 100 MW, sets it to 0, and triggers the shedding of that amount at a site that
          is cut off. An operator then adds 500 MW to the reserve.
Expected: 100 MW are shed, and 500 MW remain.
Got:      the recheck reads 500 MW, and the child sheds them, although they remain in the reserve.
Control:  the operator adds nothing.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer, id integer, mw bigint, line integer, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE breaker (site integer, id integer, line integer, is_open boolean, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE TABLE reserve (site integer PRIMARY KEY, mw bigint) WITH (site_column = site);
CREATE TABLE relief (site integer PRIMARY KEY, mw bigint) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_mw bigint) LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET mw = mw + p_mw WHERE site = 2; END $$;
CREATE PROCEDURE run_scheme(p_line integer) LANGUAGE plpgsql AS $$
DECLARE v_mw bigint;
BEGIN
    SELECT mw INTO v_mw FROM reserve WHERE site = 0;
    UPDATE reserve SET mw = 0 WHERE site = 0;
    PERFORM trigger_transaction(shed_load(v_mw));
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
    run_sql("INSERT INTO reserve VALUES (0, 100)")
    run_sql("INSERT INTO relief VALUES (2, 0)")
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1)
    time.sleep(0.7)
    cluster.repair_links()
    time.sleep(1.5)
    assert list_open_lines() == [], "the child should have failed"
    assert run_sql("SELECT mw FROM reserve") == [(0,)], "the action should have committed"
    assert run_sql("SELECT mw FROM relief") == [(0,)], "the child should have failed"
    if not case.is_control:
        run_sql("UPDATE reserve SET mw = mw + 500 WHERE site = 0")
    publish_samples(8)
    expect_equal("shed MW", run_sql("SELECT mw FROM relief"), [(100,)])


run_case(check_retry)

"""A failed child runs while the overload lasts, also if the overload grows.

Trigger: the action debits a reserve by the excess, and passes its child the excess and one more measurement, which the
child only records: the frequency (`number`, the default), a message (`text`) or a reactive power that changes its sign
(`sign`). The child's site is cut off for one sample. Then the excess grows from 50 to 60 MW.
Expected: the child, or its contingency, acts once.
Got: every retry aborts with `stale_reading` and drops the contingency. The reserve is debited, and nothing is shed.
Control: the second argument keeps its value.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw bigint, detail {type}, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE reserve (site integer PRIMARY KEY, mw bigint) WITH (site_column = site);
CREATE TABLE feeder (site integer PRIMARY KEY, shed_mw bigint, detail {type}) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_mw bigint, p_detail {type}) LANGUAGE plpgsql AS $$
BEGIN UPDATE feeder SET shed_mw = shed_mw + p_mw, detail = p_detail WHERE site = 2; END $$;
CREATE PROCEDURE relieve_line(p_mw bigint, p_detail {type}) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE reserve SET mw = mw - p_mw WHERE site = 0;
    PERFORM trigger_transaction(shed_load(p_mw, p_detail), contingency => shed_load(p_mw, p_detail));
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line(NEW.mw - 1000, NEW.detail), deadline => '300ms');
"""
VARIANTS = {"number": ("float8", 49.9, 49.8), "text": ("text", "1050 MW", "1060 MW"), "sign": ("float8", 0.1, -0.1)}


def check_retry(case: Case) -> str:
    column_type, first_detail, later_detail = VARIANTS[case.arguments[0] if case.arguments else "number"]
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(type=column_type))
    client.execute_sql("INSERT INTO reserve VALUES (0, 1000)")
    client.execute_sql("INSERT INTO feeder VALUES (2, 0, NULL)")

    def publish_samples(mw: int, detail: object, sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, mw, detail, datetime.now(UTC))])
            time.sleep(0.2)

    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1050, first_detail, 1)
    time.sleep(0.3)
    cluster.repair_links()
    time.sleep(0.5)
    assert client.execute_sql("SELECT mw FROM reserve").rows == [(950,)], "the action should have committed"
    assert client.execute_sql("SELECT shed_mw FROM feeder").rows == [(0,)], "the child should have failed"
    publish_samples(1060, first_detail if case.is_control else later_detail, 15)
    shed_mw = client.execute_sql("SELECT shed_mw FROM feeder").rows[0][0]
    if shed_mw not in (50, 60):
        messages = {row[0] for row in client.execute_sql("SELECT message FROM firmdb_transactions WHERE site = 0").rows}
        raise PromiseBroken(f"{shed_mw} MW shed after 15 overloaded samples; messages: {messages}")
    return f"{shed_mw} MW shed"


run_case(check_retry)

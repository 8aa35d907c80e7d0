"""A retry has the same result whether the action runs inline or on a background thread.

Trigger: the action sums 2,000 rows, so it runs in the background. It writes, and its child fails once because site 2
is cut off.
Got: the recheck's writes are replaced by the undo writes before they are examined. An argument selects the effect:
  argument (default)  the child sheds 800 MW by an expired reading, although the present excess is 50
  key                 the child gets the key of a dropped INSERT, finds no order and commits
  guard               the recheck fails a CHECK on the action's own debit, so the child is never retried
  probe               a probe counts as writing nothing and ends the episode, so the action sheds twice
Control: the action sums 100 rows.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '1s');
CREATE TABLE consumer (site integer, id integer, kw integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE relief (site integer PRIMARY KEY, shed_mw bigint NOT NULL) WITH (site_column = site);
CREATE TABLE budget (site integer PRIMARY KEY, mw bigint NOT NULL CHECK (mw >= 0)) WITH (site_column = site);
CREATE TABLE shed_order (site integer, issued_at timestamptz, PRIMARY KEY (site, issued_at)) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_mw bigint) LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_mw = shed_mw + p_mw WHERE site = 2; END $$;
CREATE PROCEDURE execute_order(p_issued_at timestamptz) LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT 1 FROM shed_order WHERE site = 0 AND issued_at = p_issued_at) THEN CALL shed_load(50); END IF;
END $$;
CREATE PROCEDURE check_neighbor() LANGUAGE plpgsql AS $$
BEGIN IF (SELECT shed_mw FROM relief WHERE site = 2) < 0 THEN CALL shed_load(50); END IF; END $$;
CREATE PROCEDURE relieve_line(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN
    IF p_mw > 1000 AND (SELECT sum(kw) FROM consumer WHERE site = 0) > 0 THEN {body} END IF;
END $$;
CREATE RULE overload AS ON UPDATE TO flow {condition}
DO ALSO SELECT trigger_transaction(relieve_line(NEW.mw), deadline => '300ms');
"""
LOCAL_SHEDDING = "UPDATE relief SET shed_mw = shed_mw + 10 WHERE site = 0;"
# The action's statements, and the expected shed_mw of sites 0 and 2.
VARIANTS = {
    "argument": (LOCAL_SHEDDING + "PERFORM trigger_transaction(shed_load((p_mw - 1000)::bigint));", [10, 50]),
    "key": (
        "INSERT INTO shed_order VALUES (0, event_time()); PERFORM trigger_transaction(execute_order(event_time()));",
        [0, 50],
    ),
    "guard": ("UPDATE budget SET mw = mw - 50 WHERE site = 0; PERFORM trigger_transaction(shed_load(50));", [0, 50]),
    "probe": (LOCAL_SHEDDING + "PERFORM trigger_transaction(check_neighbor());", [10, 0]),
}


def check_retry(case: Case) -> None:
    variant = case.arguments[0] if case.arguments else "argument"
    body, expected = VARIANTS[variant]
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(body=body, condition="" if variant == "probe" else "WHERE NEW.mw > 1000"))
    client.execute_sql("INSERT INTO relief VALUES (0, 0), (2, 0)")
    client.execute_sql("INSERT INTO budget VALUES (0, 80)")
    for first_id in range(0, 100 if case.is_control else 2000, 100):
        client.execute_sql("INSERT INTO consumer VALUES " + ",".join(f"(0, {first_id + n}, 1)" for n in range(100)))

    def publish_samples(mw: float, sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, mw, datetime.now(UTC))])
            time.sleep(0.2)

    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1800.0, 1)
    time.sleep(1.5)
    cluster.repair_links()
    time.sleep(0.5)
    query = "SELECT shed_mw FROM relief ORDER BY site"
    assert client.execute_sql(query).rows == [(expected[0],), (0,)], "only the child should have failed"
    publish_samples(1050.0, 10)
    expect_equal("shed_mw of sites 0 and 2", [row[0] for row in client.execute_sql(query).rows], expected)


run_case(check_retry)

"""A failed trip is retried although a sibling has advanced the state that their parent wrote.

Trigger:  the action sets a scheme from 'idle' to 'requested', and triggers the trip, whose site is cut off. A sibling
          then sets 'notified'. `rule` (default): a rule on the scheme's table fires it.
          `delete`: the action triggers it, and it deletes the row.
Expected: the line opens once the link has returned.
Got:      the recheck sees the sibling's write, finds nothing to do, and never retries the trip.
Control:  the action triggers the sibling, which uses UPDATE.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer, id integer, mw bigint, line integer, sampled_at timestamptz, PRIMARY KEY (site, id))
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE breaker (site integer, id integer, line integer, is_open boolean, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE TABLE scheme (site integer PRIMARY KEY, state text) WITH (site_column = site);
CREATE PROCEDURE trip_line(p_line integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_open = true WHERE site = 2 AND line = p_line; END $$;
CREATE PROCEDURE notify_operator() LANGUAGE plpgsql AS $$ BEGIN {statement}; END $$;
CREATE PROCEDURE run_scheme(p_line integer) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE scheme SET state = 'requested' WHERE site = 0 AND state = 'idle';
    IF NOT FOUND THEN RETURN; END IF;
    PERFORM trigger_transaction(trip_line(p_line));
    {trigger}
END $$;
{rule}
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(run_scheme(NEW.line), deadline => '300ms');
"""
UPDATE = "UPDATE scheme SET state = 'notified' WHERE site = 0"
TRIGGER = "PERFORM trigger_transaction(notify_operator());"
RULE = """CREATE RULE notify AS ON UPDATE TO scheme WHERE NEW.state = 'requested'
DO ALSO SELECT trigger_transaction(notify_operator());"""


def make_schema(case: Case) -> str:
    variant = "control" if case.is_control else (case.arguments or ["rule"])[0]
    statement = {"delete": "DELETE FROM scheme WHERE site = 0"}.get(variant, UPDATE)
    trigger, rule = ("", RULE) if variant == "rule" else (TRIGGER, "")
    return SCHEMA.format(statement=statement, trigger=trigger, rule=rule)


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

    client.apply_definitions(make_schema(case))
    run_sql("INSERT INTO breaker VALUES (2, 1, 3, false), (2, 2, 5, false)")
    run_sql("INSERT INTO scheme VALUES (0, 'idle')")
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1)
    time.sleep(0.7)
    cluster.repair_links()
    time.sleep(1.5)
    assert list_open_lines() == [], "the child should have failed"
    assert run_sql("SELECT state FROM scheme") in ([("notified",)], []), "the sibling should have committed"
    publish_samples(15)
    expect_equal("open lines", list_open_lines(), [3])


run_case(check_retry)

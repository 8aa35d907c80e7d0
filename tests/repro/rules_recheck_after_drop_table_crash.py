"""A table may be dropped while an episode that has written to it waits for a retry.

Trigger: the action marks a row of `alarm` that it has read, and triggers a child that an interlock rejects. While the
overload lasts, an operator replaces the action by one without that table, and drops the table.
Expected: no node exits, and the child is retried once the interlock is released.
Got: the recheck looks up the dropped table for its root's former row. Each leader of the site crashes in turn.
Control: the table stays.

With the argument `recreate`, the operator only drops the table and creates it again.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, expect_equal, run_case

ALARM_TABLE = "CREATE TABLE alarm (site integer PRIMARY KEY, is_set boolean) WITH (site_column = site);"
ACTION = """
CREATE OR REPLACE PROCEDURE relieve_line() LANGUAGE plpgsql AS $$
BEGIN {} PERFORM trigger_transaction(shed_load()); END $$;
"""
SCHEMA = f"""
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE relief (site integer PRIMARY KEY, is_interlocked boolean, shed_count integer) WITH (site_column = site);
{ALARM_TABLE}
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT is_interlocked FROM relief WHERE site = 1) THEN RAISE EXCEPTION 'interlocked'; END IF;
    UPDATE relief SET shed_count = shed_count + 1 WHERE site = 1;
END $$;
{ACTION.format("UPDATE alarm SET is_set = true WHERE site = 1 AND NOT is_set;")}
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line(), deadline => '500ms');
"""


def check_recheck(case: Case) -> None:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO relief VALUES (1, true, 0)")
    client.execute_sql("INSERT INTO alarm VALUES (1, false)")

    def publish_samples(sample_count: int) -> None:
        for _ in range(sample_count):
            try:
                client.publish_readings("flow", [(1, 1200.0, datetime.now(UTC))])
            except case.firmdb.PublishError:
                return
            time.sleep(0.3)

    publish_samples(3)
    assert client.execute_sql("SELECT is_set FROM alarm").rows == [(True,)]
    if "recreate" in case.arguments:
        client.apply_definitions("DROP TABLE alarm;" + ALARM_TABLE)
    else:
        client.apply_definitions(ACTION.format("") + ("" if case.is_control else "DROP TABLE alarm;"))
    time.sleep(0.5)
    publish_samples(5)
    if exited := cluster.get_exited_nodes():
        cluster.start_nodes(*exited)
        time.sleep(3)
        publish_samples(5)
        raise PromiseBroken(f"nodes exited: {exited}; after their restart: {cluster.get_exited_nodes()}")
    client.execute_sql("UPDATE relief SET is_interlocked = false WHERE site = 1")
    publish_samples(3)
    expect_equal("shed count", client.execute_sql("SELECT shed_count FROM relief").rows, [(1,)])


run_case(check_recheck)

"""A child that has written does not fire again in its episode.

Trigger: a check triggers send_command(feeder, id) for each overloaded feeder, with the next free integer ids.
The child inserts a row into a command table. Feeder 1's child commits, and feeder 2's fails once. With the argument
`recovered`, only feeder 1 is overloaded from then on.
Expected: one command for each overloaded feeder.
Got: two for feeder 1, and none for feeder 2.
Control: the key column has the type text.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, first_mw bigint, second_mw bigint, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE interlock (site integer, feeder integer, is_set boolean, PRIMARY KEY (site, feeder)) WITH
(site_column = site);
CREATE TABLE command (site integer, id {type}, feeder integer, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE send_command(p_feeder integer, p_id bigint) LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT 1 FROM interlock WHERE site = 0 AND feeder = p_feeder AND is_set) THEN
        RAISE EXCEPTION 'interlocked';
    END IF;
    INSERT INTO command VALUES (0, p_id::{type}, p_feeder);
END $$;
CREATE PROCEDURE check_feeders(p_first_mw bigint, p_second_mw bigint) LANGUAGE plpgsql AS $$
DECLARE last_id bigint;
BEGIN
    SELECT coalesce(max(id::bigint), 0) INTO last_id FROM command WHERE site = 0;
    IF p_first_mw > 500 THEN
        PERFORM trigger_transaction(send_command(1, last_id + 1), idempotency_key => '1');
    END IF;
    IF p_second_mw > 500 THEN
        PERFORM trigger_transaction(send_command(2, last_id + 2), idempotency_key => '2');
    END IF;
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.first_mw + NEW.second_mw > 1000
DO ALSO SELECT trigger_transaction(check_feeders(NEW.first_mw, NEW.second_mw), deadline => '300ms');
"""


def check_retry(case: Case) -> str:
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA.format(type="text" if case.is_control else "bigint"))
    client.execute_sql("INSERT INTO interlock VALUES (0, 2, true)")

    def publish_samples(second_mw: int, sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, 700, second_mw, datetime.now(UTC))])
            time.sleep(0.2)

    publish_samples(600, 1)
    time.sleep(0.3)
    assert client.execute_sql("SELECT feeder FROM command").rows == [(1,)], "only the first child should have committed"
    client.execute_sql("UPDATE interlock SET is_set = false WHERE site = 0")
    is_recovered = case.arguments == ["recovered"]
    publish_samples(400 if is_recovered else 600, 5)
    rows = client.execute_sql("SELECT id, feeder FROM command").rows
    expect_equal("commanded feeders", sorted(feeder for _, feeder in rows), [1] if is_recovered else [1, 2])
    return f"commands {rows}"


run_case(check_retry)

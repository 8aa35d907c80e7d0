"""A retried child gets arguments that fit the present version of its procedure.

Trigger: the action notes the time and triggers shed_load(feeder, kw), which an interlock rejects. During the overload,
one script changes the procedure to shed_load(kw, feeder) and the action's call to match. The interlock is released.
Expected: feeder 7 sheds 500 kW.
Got: the retry passes the committed (7, 500) to the new procedure, so feeder 500 sheds 7 kW.
Control: the script keeps the order of the parameters.

With the argument `count`, the script adds a parameter. Every retry then aborts with `invalid_request`.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

TABLES = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE line (site integer PRIMARY KEY, is_interlocked boolean, acted_at timestamptz) WITH (site_column = site);
CREATE TABLE command (site integer PRIMARY KEY, feeder_id integer, shed_kw integer) WITH (site_column = site);
"""
PROCEDURES = """
CREATE OR REPLACE PROCEDURE shed_load({}) LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT is_interlocked FROM line WHERE site = 0) THEN RAISE EXCEPTION 'interlocked'; END IF;
    INSERT INTO command VALUES (1, feeder, kw);
END $$;
CREATE OR REPLACE PROCEDURE relieve_line() LANGUAGE plpgsql AS $$
BEGIN
    UPDATE line SET acted_at = event_time() WHERE site = 0;
    PERFORM trigger_transaction(shed_load({}));
END $$;
"""
RULE = """CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line(), deadline => '500ms');"""


def check_retry(case: Case) -> None:
    client = case.start_cluster(replica_count=1).connect_client()
    signature = ("feeder integer, kw integer", "7, 500")
    client.apply_definitions(TABLES + PROCEDURES.format(*signature) + RULE)
    client.execute_sql("INSERT INTO line VALUES (0, true, NULL)")

    def publish_samples(sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
            time.sleep(0.3)

    publish_samples(3)
    if not case.is_control:
        signature = (
            ("feeder integer, kw integer, cause text", "7, 500, 'overload'")
            if "count" in case.arguments
            else ("kw integer, feeder integer", "500, 7")
        )
    client.apply_definitions(PROCEDURES.format(*signature))
    client.execute_sql("UPDATE line SET is_interlocked = false WHERE site = 0")
    publish_samples(5)
    expect_equal("(feeder, kW)", client.execute_sql("SELECT feeder_id, shed_kw FROM command").rows, [(7, 500)])


run_case(check_retry)

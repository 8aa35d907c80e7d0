"""A retried child keeps its committed call, as far as the present catalog still has it.

The action debits the excess flow from a budget of 100 MW, and its child sheds that amount. The child and its
contingency, a trip of the whole line, fail once because site 2 is cut off. Then one of these happens:
  parameter (default)  DDL renames a parameter of the contingency, and the excess rises from 50 to 750 MW.
                       Got: the child sheds 750 MW against the committed debit of 50.
  removed              DDL removes the contingency from the action, and an interlock rejects the child.
                       Got: the retry runs the removed contingency, which trips the line.
Control: `parameter` has no DDL; with `removed`, the excess stays at 50 MW, so that the call is the recheck's.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

TRIP = """
CREATE OR REPLACE PROCEDURE trip_line({} integer) LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET is_tripped = true WHERE site = 2; END $$;
"""
ACTION = """
CREATE OR REPLACE PROCEDURE relieve_line(p_mw bigint) LANGUAGE plpgsql AS $$
BEGIN
    UPDATE budget SET mw = mw - p_mw WHERE site = 0;
    PERFORM trigger_transaction(shed_load(p_mw){});
END $$;
"""
SCHEMA = f"""
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE budget (site integer PRIMARY KEY, mw bigint NOT NULL CHECK (mw >= 0)) WITH (site_column = site);
CREATE TABLE relief (site integer PRIMARY KEY, shed_mw bigint, is_tripped boolean, is_interlocked boolean)
    WITH (site_column = site);
CREATE PROCEDURE shed_load(p_mw bigint) LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT is_interlocked FROM relief WHERE site = 2) THEN RAISE EXCEPTION 'interlocked'; END IF;
    UPDATE relief SET shed_mw = p_mw WHERE site = 2;
END $$;
{TRIP.format("p_line")}
{ACTION.format(", contingency => trip_line(1)")}
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line((NEW.mw - 1000)::bigint), deadline => '300ms');
"""
QUERY = "SELECT shed_mw, is_tripped FROM relief"


def check_retry(case: Case) -> None:
    is_removed = "removed" in case.arguments
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO budget VALUES (0, 100)")
    client.execute_sql("INSERT INTO relief VALUES (2, 0, false, $1)", [is_removed])

    def publish_samples(mw: float, sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, mw, datetime.now(UTC))])
            time.sleep(0.2)

    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    publish_samples(1050.0, 1)
    time.sleep(0.3)
    cluster.repair_links()
    time.sleep(0.5)
    assert client.execute_sql(QUERY).rows == [(0, False)], "the child and its contingency should have failed"
    if is_removed:
        client.apply_definitions(ACTION.format(""))
    elif not case.is_control:
        client.apply_definitions(TRIP.format("p_line_id"))
    publish_samples(1050.0 if is_removed and case.is_control else 1750.0, 5)
    expect_equal("shed_mw and is_tripped", client.execute_sql(QUERY).rows, [(0 if is_removed else 50, False)])


run_case(check_retry)

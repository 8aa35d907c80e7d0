"""A check that triggers nothing aborts an operator's block, through its wrongly predicted child.

A wrongly predicted child has no effect beyond intents that last until the check has
its rows),
Trigger: no fault. A rule's check reads a sensor of site 1, and trips a breaker only if that is
overloaded, which it never is. An operator's block has read that breaker.
Expected: the block commits, because no transaction writes or locks the breaker.
Got: it aborts with `conflict`, and no outcome names a transaction that caused it.
Control: the child's coupling is `sequential`, so it is not predicted.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

DEFINITIONS = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE breaker (site integer PRIMARY KEY, is_closed boolean, note text)
    WITH (site_column = site);
CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$
BEGIN UPDATE breaker SET is_closed = false WHERE site = 0; END $$;
CREATE PROCEDURE check_corridor() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT mw FROM flow WHERE site = 1) > 900 THEN
        PERFORM trigger_transaction(trip() %s);
    END IF;
END $$;
CREATE RULE corridor AS ON UPDATE TO flow WHERE NEW.site = 0 AND NEW.mw > 900
DO ALSO SELECT trigger_transaction(check_corridor(), criticality => 15);
"""


def check_block(case: Case) -> None:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(DEFINITIONS % (", coupling => 'sequential'" * case.is_control))
    client.execute_sql("INSERT INTO breaker VALUES (0, true, '')")
    client.publish_readings("flow", [(1, 100.0, datetime.now(UTC))])
    time.sleep(0.2)
    try:
        with client.begin_transaction(criticality=10) as block:
            block.execute_sql("UPDATE breaker SET note = 'inspected' WHERE site = 0")
            client.publish_readings("flow", [(0, 1000.0, datetime.now(UTC))])
            time.sleep(0.2)
    except case.firmdb.ConflictError as error:
        outcomes = client.execute_sql(
            "SELECT procedure_name, status FROM firmdb_transactions WHERE procedure_name <> ''"
        ).rows
        assert outcomes == [("check_corridor", "committed")], outcomes
        raise PromiseBroken(f"the block got {error!r}; the only firing is {outcomes}") from None


run_case(check_block)

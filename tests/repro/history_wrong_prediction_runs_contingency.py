"""docs/transactions.md, Speculative guards: a wrong prediction restarts the transaction, "which costs one or two round
trips". docs/rules.md: a contingency runs only if its primary action aborts or is refused.

Trigger: no fault. A trip sheds from the reserve if that suffices, which it does, and otherwise opens a breaker. An
operator's block of a higher criticality has that breaker's row. With the argument `memory`, the row memory is full
instead, and the untaken branch inserts a row.
Expected: the trip sheds from the reserve.
Got: it waits for the lock of its untaken branch until its deadline, or is refused that branch's memory. Its contingency
then opens the whole substation.
Control: the reserve is compared as a float8 product, which is not predicted.
"""

import contextlib
from datetime import UTC, datetime

from checkers.leads_support import OutcomeLog, query_rows
from harness import Case, PromiseBroken, expect_equal, run_case, wait_until

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE reserve (site integer PRIMARY KEY, mw integer NOT NULL) WITH (site_column = site);
CREATE TABLE breaker (site integer PRIMARY KEY, is_open boolean NOT NULL, note text) WITH (site_column = site);
CREATE TABLE substation (site integer PRIMARY KEY, is_open boolean NOT NULL) WITH (site_column = site);
CREATE TABLE request (site integer, id integer, note text, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$ DECLARE reserve_mw integer; BEGIN
    SELECT mw INTO reserve_mw FROM reserve WHERE site = 0;
    IF {reserve} >= 50 THEN
        UPDATE reserve SET mw = mw - 50 WHERE site = 0;
    ELSE
        {untaken_write};
    END IF;
END $$;
CREATE PROCEDURE open_substation() LANGUAGE plpgsql AS $$
BEGIN UPDATE substation SET is_open = true WHERE site = 0; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(shed_load(), deadline => '1s', contingency => open_substation());
"""


def fill_memory(case: Case, client) -> None:
    for row_id in range(100_000):
        try:
            client.execute_sql("INSERT INTO request VALUES (0, $1, $2)", [row_id, "x" * 10_000], criticality=12)
        except case.firmdb.Error as error:
            assert error.reason == "limit_exceeded", error
            return


def check_trip(case: Case) -> None:
    is_memory_full = "memory" in case.arguments
    settings = "[engine]\nrow_memory_limit_bytes = 4194304\n" if is_memory_full else ""
    cluster = case.start_cluster(site_count=1, replica_count=1, settings=settings)
    client = cluster.connect_client()
    client.apply_definitions(
        SCHEMA.format(
            reserve="reserve_mw * 1.0::float8" if case.is_control else "reserve_mw",
            untaken_write="INSERT INTO request VALUES (0, -1, 'shed 50 MW')"
            if is_memory_full
            else "UPDATE breaker SET is_open = true WHERE site = 0 AND NOT is_open",
        )
    )
    client.execute_sql("INSERT INTO reserve VALUES (0, 1000)")
    client.execute_sql("INSERT INTO breaker VALUES (0, false, NULL)")
    client.execute_sql("INSERT INTO substation VALUES (0, false)")
    client.publish_readings("flow", [(0, 500.0, datetime.now(UTC))])
    log = OutcomeLog(case, client, 0)
    with contextlib.ExitStack() as stack:
        if is_memory_full:
            fill_memory(case, client)
        else:
            block = stack.enter_context(client.begin_transaction(timeout=20, criticality=9))
            block.execute_sql("UPDATE breaker SET note = 'inspected' WHERE site = 0")
        client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
        assert wait_until(lambda: any(outcome.procedure == "open_substation" for outcome in log.outcomes), 5)
    if query_rows(case, client, "SELECT is_open FROM substation") == [(True,)]:
        messages = [outcome.message for outcome in log.outcomes if outcome.procedure == "shed_load"]
        raise PromiseBroken(f"the contingency opened the substation; the trip's outcome: {messages}")
    expect_equal("reserve", query_rows(case, client, "SELECT mw FROM reserve"), [(950,)])


run_case(check_trip)

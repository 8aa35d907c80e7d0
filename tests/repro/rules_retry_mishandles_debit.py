"""A failed child sheds what its parent has debited, however the debit is written.

Trigger: the action debits 50 MW, and its child fails once. Then the excess grows to 750 MW.
`check` (default): the reserve is a float8 with a CHECK, and has 100 MW. Each recheck violates the CHECK, so
nothing is shed.
`upsert`: the debit is `INSERT ... ON CONFLICT DO UPDATE SET mw = mw + excess`, and is the first for its row.
The child sheds 750 MW.
`ledger`: the debit is a row in a ledger. The child sheds 750 MW.
Expected: 50 MW are shed.
Control: for `check`, the reserve is a bigint. Otherwise the debit is an upsert of a row that exists.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw bigint, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE TABLE debit (site integer, id text, mw {type} {check}, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE feeder (site integer PRIMARY KEY, shed_mw bigint) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_mw bigint) LANGUAGE plpgsql AS $$
BEGIN UPDATE feeder SET shed_mw = shed_mw + p_mw WHERE site = 2; END $$;
CREATE PROCEDURE relieve_line(p_mw bigint) LANGUAGE plpgsql AS $$
BEGIN
    {debit};
    PERFORM trigger_transaction(shed_load(p_mw));
END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line(NEW.mw - 1000), deadline => '300ms');
"""
DEBITS = {
    "check": "UPDATE debit SET mw = mw + p_mw WHERE site = 0 AND id = 'today'",
    "upsert": "INSERT INTO debit VALUES (0, 'today', p_mw) ON CONFLICT (site, id) DO UPDATE SET mw = debit.mw + p_mw",
    "ledger": "INSERT INTO debit VALUES (0, transaction_id(), p_mw)",
}


def check_retry(case: Case) -> None:
    variant = case.arguments[0] if case.arguments else "check"
    has_check = variant == "check"
    cluster = case.start_cluster(replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(
        SCHEMA.format(
            type="float8" if has_check and not case.is_control else "bigint",
            check="CHECK (mw <= 100)" if has_check else "",
            debit=DEBITS["upsert" if case.is_control and not has_check else variant],
        )
    )
    if has_check or case.is_control:
        client.execute_sql("INSERT INTO debit VALUES (0, 'today', 0)")
    client.execute_sql("INSERT INTO feeder VALUES (2, 0)")
    cluster.cut_links([(2, 0)], [(0, 0), (1, 0)])
    time.sleep(0.5)
    client.publish_readings("flow", [(0, 1050, datetime.now(UTC))])
    time.sleep(0.5)
    cluster.repair_links()
    time.sleep(0.5)
    assert client.execute_sql("SELECT mw FROM debit").rows == [(50,)], "the action should have committed"
    assert client.execute_sql("SELECT shed_mw FROM feeder").rows == [(0,)], "the child should have failed"
    for _ in range(10):
        client.publish_readings("flow", [(0, 1750, datetime.now(UTC))])
        time.sleep(0.2)
    expect_equal("shed_mw against a debit of 50", client.execute_sql("SELECT shed_mw FROM feeder").rows, [(50,)])


run_case(check_retry)

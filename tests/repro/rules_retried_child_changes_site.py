"""A retried child acts only at the site that its parent has debited, and only while the sample selects that site.

Trigger: the rule's `site` depends on the sample. The action debits the budget of current_site(), and its child sheds at
current_site(). An interlock rejects the child at site 1 once. The next sample selects site 2.
Expected: no site sheds. Site 1, whose budget was debited, sheds once a sample selects it again.
Got: site 2 sheds, without a debit.
Control: the action passes `site => current_site()`.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE budget (site integer PRIMARY KEY, mw bigint) WITH (site_column = site);
CREATE TABLE relief (site integer PRIMARY KEY, shed_mw bigint, is_interlocked boolean) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT is_interlocked FROM relief WHERE site = current_site()) THEN RAISE EXCEPTION 'interlocked'; END IF;
    UPDATE relief SET shed_mw = 50 WHERE site = current_site();
END $$;
CREATE PROCEDURE relieve_line() LANGUAGE plpgsql AS $$
BEGIN UPDATE budget SET mw = mw - 50 WHERE site = current_site();
PERFORM trigger_transaction(shed_load(){site}); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line(), site => CASE WHEN NEW.mw > 1500 THEN 2 ELSE 1 END);
"""


def check_retry(case: Case) -> None:
    client = case.start_cluster(replica_count=1).connect_client()
    client.apply_definitions(SCHEMA.format(site=", site => current_site()" if case.is_control else ""))
    client.execute_sql("INSERT INTO budget VALUES (1, 100), (2, 100)")
    client.execute_sql("INSERT INTO relief VALUES (1, 0, true), (2, 0, false)")
    client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
    time.sleep(1)
    client.execute_sql("UPDATE relief SET is_interlocked = false")
    for _ in range(5):
        client.publish_readings("flow", [(0, 1700.0, datetime.now(UTC))])
        time.sleep(0.2)
    expect_equal("shed_mw while site 2 is selected", client.execute_sql("SELECT sum(shed_mw) FROM relief").rows, [(0,)])
    for _ in range(5):
        client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
        time.sleep(0.2)
    assert client.execute_sql("SELECT mw FROM budget ORDER BY site").rows == [(50,), (100,)]
    expect_equal(
        "shed_mw of sites 1 and 2", client.execute_sql("SELECT shed_mw FROM relief ORDER BY site").rows, [(50,), (0,)]
    )


run_case(check_retry)

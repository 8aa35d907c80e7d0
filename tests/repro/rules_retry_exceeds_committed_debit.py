"""A retried child does not act on an amount that its parent never committed and may not commit.

Trigger: the action takes the excess flow from a budget of 100 MW, or raises, and triggers shedding of that amount at
site 2. The excess is 50 MW while site 2 is cut off, and 750 MW after the repair.
Expected: site 2 sheds no more than the budget has lost.
Got: the recheck drops its debit of 750 MW and that debit's guard, and its child sheds 750 MW against a debit of 50.
Control: no cut.
"""

import time
from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw bigint, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE budget (site integer PRIMARY KEY, mw bigint NOT NULL CHECK (mw >= 0)) WITH (site_column = site);
CREATE TABLE relief (site integer PRIMARY KEY, mw bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load(p_mw bigint) LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET mw = mw + p_mw WHERE site = 2; END $$;
CREATE PROCEDURE relieve_line(p_mw bigint) LANGUAGE plpgsql AS $$
BEGIN UPDATE budget SET mw = mw - p_mw WHERE site = 0; PERFORM trigger_transaction(shed_load(p_mw)); END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(relieve_line(NEW.mw - 1000), deadline => '500ms');
"""


def check_debit(case: Case) -> None:
    cluster = case.start_cluster()
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO budget VALUES (0, 100)")
    client.execute_sql("INSERT INTO relief VALUES (2, 0)")
    if not case.is_control:
        cluster.cut_links(cluster.get_site_nodes(2), cluster.get_site_nodes(0) + cluster.get_site_nodes(1))
    time.sleep(1)
    client.publish_readings("flow", [(0, 1050, datetime.now(UTC))])
    time.sleep(1)
    cluster.repair_links()
    time.sleep(1)
    for _ in range(5):
        client.publish_readings("flow", [(0, 1750, datetime.now(UTC))])
        time.sleep(0.3)
    [(budget_mw,)] = client.execute_sql("SELECT mw FROM budget").rows
    [(shed_mw,)] = client.execute_sql("SELECT mw FROM relief").rows
    assert budget_mw == 50, "the parent did not commit"
    if shed_mw > 100 - budget_mw:
        raise PromiseBroken(f"shed {shed_mw} MW, but {100 - budget_mw} MW of a budget of 100 were debited")


run_case(check_debit)

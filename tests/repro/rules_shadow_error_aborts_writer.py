"""A rule that cannot be evaluated aborts its own firing, and a shadow rule affects no live work.

Trigger: a shadow rule on a durable table has the condition `NEW.shed_mw / OLD.shed_mw > 2`, and OLD.shed_mw is 0.
Expected: the live action that writes the row commits.
Got: it aborts with "division by zero" at every sample, and its outcome does not name the shadow rule.
With `contingency` as an argument: a live rule's argument fails instead. The writer aborts, and no contingency runs.
Control: the row starts at 1.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE relief (site integer PRIMARY KEY, shed_mw bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN UPDATE relief SET shed_mw = shed_mw + 50 WHERE site = 0; END $$;
CREATE PROCEDURE report_step(p_ratio bigint) LANGUAGE plpgsql AS $$ BEGIN RETURN; END $$;
CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > 1000
DO ALSO SELECT trigger_transaction(shed_load(), criticality => 15);
"""
SHADOW_RULE = """CREATE RULE large_step AS ON UPDATE TO relief WHERE NEW.shed_mw / OLD.shed_mw > 2
DO ALSO SELECT trigger_transaction(report_step(2), shadow => true);"""
CONTINGENCY_RULE = """CREATE RULE large_step AS ON UPDATE TO relief
DO ALSO SELECT trigger_transaction(report_step(NEW.shed_mw / OLD.shed_mw), contingency => report_step(0));"""


def check_live_action(case: Case) -> None:
    client = case.start_cluster(site_count=1).connect_client()
    client.apply_definitions(SCHEMA + (CONTINGENCY_RULE if "contingency" in case.arguments else SHADOW_RULE))
    initial_mw = int(case.is_control)
    client.execute_sql("INSERT INTO relief VALUES (0, $1)", [initial_mw])
    for _ in range(3):
        client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
        time.sleep(0.4)
    outcomes = client.execute_sql("SELECT status, message FROM firmdb_transactions WHERE rule_name = 'overload'").rows
    expect_equal(
        f"shed_mw after {outcomes}", client.execute_sql("SELECT shed_mw FROM relief").rows, [(initial_mw + 50,)]
    )


run_case(check_live_action)

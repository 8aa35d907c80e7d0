"""The default deadline of a reading rule is the reading's expiry.

Trigger: `valid_for = '15min'`, a rule without `deadline`, and samples that arrive 90 s after their sensor time.
Expected: the samples are fresh for another 13 minutes, so the action commits.
Got: each sample is accepted and readable, but its firing has the deadline event_time + 60 s and is refused.
Control: the samples are 30 s old.
"""

import time
from datetime import UTC, datetime, timedelta

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE oil (site integer PRIMARY KEY, celsius float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '15min');
CREATE TABLE cooler (site integer PRIMARY KEY, is_on boolean) WITH (site_column = site);
CREATE PROCEDURE start_cooler() LANGUAGE plpgsql AS $$ BEGIN UPDATE cooler SET is_on = true WHERE site = 0; END $$;
CREATE RULE overheat AS ON UPDATE TO oil WHERE NEW.celsius > 95 DO ALSO SELECT trigger_transaction(start_cooler());
"""


def check_action(case: Case) -> None:
    client = case.start_cluster(site_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO cooler VALUES (0, false)")
    age = timedelta(seconds=30 if case.is_control else 90)
    for _ in range(3):
        assert client.publish_readings("oil", [(0, 120.0, datetime.now(UTC) - age)]).accepted_count == 1
        time.sleep(0.5)
    outcomes = client.execute_sql("SELECT status, reason FROM firmdb_transactions WHERE rule_name = 'overheat'").rows
    expect_equal(f"is_on after {outcomes}", client.execute_sql("SELECT is_on FROM cooler").rows, [(True,)])


run_case(check_action)

"""A pickup delay counts from the first sample that satisfied the rule's own condition.

Trigger: a rule with a threshold of 900 MW and a delay of 60 s has seen 950 MW for 4 s. An operator replaces it by one
with 1,000 MW and 3 s, just as a transient of 1,100 MW begins, which lasts 0.6 s.
Expected: no firing.
Got: the new rule inherits the old one's 4 s, and trips at once.
Control: the operator drops the rule and creates the new one.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

RULE = """
CREATE OR REPLACE RULE overload AS ON UPDATE TO flow WHERE NEW.mw > {}
DO ALSO SELECT trigger_transaction(open_breaker(), pickup_delay => '{}s');
"""
SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '2s');
CREATE TABLE breaker (site integer PRIMARY KEY, is_open boolean) WITH (site_column = site);
CREATE PROCEDURE open_breaker() LANGUAGE plpgsql AS $$ BEGIN UPDATE breaker SET is_open = true WHERE site = 0; END $$;
"""


def check_pickup(case: Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA + RULE.format(900, 60))
    client.execute_sql("INSERT INTO breaker VALUES (0, false)")

    def publish_samples(mw: float, sample_count: int) -> None:
        for _ in range(sample_count):
            client.publish_readings("flow", [(0, mw, datetime.now(UTC))])
            time.sleep(0.2)

    publish_samples(950.0, 20)
    publish_samples(1100.0, 1)
    client.apply_definitions(("DROP RULE overload ON flow;" if case.is_control else "") + RULE.format(1000, 3))
    publish_samples(1100.0, 2)
    publish_samples(950.0, 2)
    expect_equal("is_open after the transient", client.execute_sql("SELECT is_open FROM breaker").rows, [(False,)])


run_case(check_pickup)

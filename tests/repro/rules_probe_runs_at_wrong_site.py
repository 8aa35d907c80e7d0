"""A rule without a condition acts once on each overload.

Trigger: the rule's check has `site => 1`, and triggers a child that sheds the feeders of `current_site()`.
The sensor is at site 0, which has no feeder. One overload lasts for 20 samples.
Expected: site 1 sheds once.
Got: in a probe, the child has site 0 as its home and would write nothing. So the episode ends after each action,
and site 1 sheds at every second sample.
Control: the child names site 1 instead of `current_site()`.
"""

import time
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE feeder (site integer PRIMARY KEY, shed_count bigint NOT NULL) WITH (site_column = site);
CREATE PROCEDURE shed_load() LANGUAGE plpgsql AS $$
BEGIN UPDATE feeder SET shed_count = shed_count + 1 WHERE site = {site}; END $$;
CREATE PROCEDURE check_flow(p_mw float8) LANGUAGE plpgsql AS $$
BEGIN IF p_mw > 1000 THEN PERFORM trigger_transaction(shed_load()); END IF; END $$;
CREATE RULE overload AS ON UPDATE TO flow DO ALSO SELECT trigger_transaction(check_flow(NEW.mw), site => 1);
"""


def check_single_action(case: Case) -> None:
    client = case.start_cluster().connect_client()
    client.apply_definitions(SCHEMA.format(site="1" if case.is_control else "current_site()"))
    client.execute_sql("INSERT INTO feeder VALUES (1, 0)")
    for _ in range(20):
        client.publish_readings("flow", [(0, 1200.0, datetime.now(UTC))])
        time.sleep(0.1)
    expect_equal("shed_count", client.execute_sql("SELECT shed_count FROM feeder").rows, [(1,)])


run_case(check_single_action)

"""A retried child whose order's amount is only passed to it does not exceed the present amount.

Trigger:  the action stores an order of 500 MW under event_time(), and passes both to a child, which checks that the
          order exists and stores the amount as a command. The child's site is cut off. At the retry, the excess is
          5 MW.
Expected: a command for 5 MW, the smaller of the two.
Got:      a command for 500 MW, from an expired reading.
Control:  the child does not look the order up.
"""

import sys
from pathlib import Path

from harness import Case, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import RetryScenario

DEFINITIONS = """
CREATE TABLE shed_order (site integer, issued_at timestamptz, mw bigint, PRIMARY KEY (site, issued_at))
    WITH (site_column = site);
CREATE PROCEDURE execute_order(p_issued_at timestamptz, p_mw bigint) LANGUAGE plpgsql AS $$
BEGIN
    IF {} THEN INSERT INTO command VALUES (2, 2, p_mw); END IF;
END $$;
CREATE OR REPLACE PROCEDURE run_scheme() LANGUAGE plpgsql AS $$
DECLARE v_mw bigint;
BEGIN
    SELECT excess - 10 INTO v_mw FROM flow WHERE site = 0 AND line = 2;
    INSERT INTO shed_order VALUES (0, event_time(), v_mw);
    UPDATE scheme SET acted_at = now() WHERE site = 0;
    PERFORM trigger_transaction(execute_order(event_time(), v_mw));
END $$;"""
LOOKUP = "EXISTS (SELECT 1 FROM shed_order WHERE site = 0 AND issued_at = p_issued_at)"


def check_retry(case: Case) -> None:
    scenario = RetryScenario(case, "")
    scenario.client.apply_definitions(DEFINITIONS.format("true" if case.is_control else LOOKUP))
    scenario.fail_child({2: 510}, {})
    scenario.publish_samples(10, {2: 15})
    expect_equal("commanded MW", scenario.run_sql("SELECT mw FROM command"), [(5,)])


run_case(check_retry)

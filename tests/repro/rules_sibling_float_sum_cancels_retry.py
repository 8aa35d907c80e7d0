"""Siblings that subtract constants from a float8 column do not cancel a retry, in whatever order they commit.

Trigger:  the action stores the MW that remain to be shed unless some do, and triggers three children. Two subtract
          a constant, and the site of the last is cut off once. No other transaction writes.
Expected: line 2 sheds after the repair.
Got:      it never sheds. The recheck adds the constants in another order than they committed, and the last bit differs.
Control:  the constants are whole numbers.
"""

import sys
from pathlib import Path

from harness import Case, expect_equal, run_case

sys.path.insert(0, str(Path(__file__).resolve().parent / "checkers"))
from retry_scenario import RetryScenario

DEFINITIONS = """
CREATE TABLE target (site integer PRIMARY KEY, remaining_mw float8) WITH (site_column = site);
CREATE PROCEDURE stop_pumps() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE target SET remaining_mw = remaining_mw - {0} WHERE site = 0; END $$;
CREATE PROCEDURE open_feeder() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE target SET remaining_mw = remaining_mw - {1} WHERE site = 0; END $$;
CREATE OR REPLACE PROCEDURE run_scheme() LANGUAGE plpgsql AS $$ BEGIN
    IF (SELECT remaining_mw FROM target WHERE site = 0) > 0 THEN RETURN; END IF;
    UPDATE target SET remaining_mw = 100 WHERE site = 0;
    UPDATE scheme SET acted_at = now() WHERE site = 0;
    PERFORM trigger_transaction(stop_pumps(), coupling => 'sequential', criticality => 9);
    PERFORM trigger_transaction(open_feeder(), coupling => 'sequential', criticality => 8);
    PERFORM trigger_transaction(shed(2, 50));
END $$;"""


def check_retry(case: Case) -> None:
    scenario = RetryScenario(case, "RETURN;")
    scenario.client.apply_definitions(DEFINITIONS.format(*((10, 20) if case.is_control else (10.1, 25.9))))
    scenario.run_sql("INSERT INTO target VALUES (0, 0)")
    scenario.fail_child({}, {})
    scenario.publish_samples(10, {})
    expect_equal("shed MW by line", scenario.read_relief(), {2: 50})


run_case(check_retry)

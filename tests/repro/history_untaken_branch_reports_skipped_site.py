"""docs/transactions.md, Speculative guards: "A branch that the rows do not select does not decide the result."
docs/lost-sites.md: results list the sites that `is_reachable` has skipped.

Trigger: a trip opens a local breaker. Only if the reserve is below 50 MW, it also opens those of all reachable sites.
The reserve is 1,000 MW, and site 1 has stopped.
Expected: the result lists no skipped site, because no executed statement has skipped one.
Got: it lists site 1, which tells the caller that the action is partial.
Control: the reserve is compared as a float8 product, which is not predicted.
"""

import time

import support
from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE reserve (site int PRIMARY KEY, mw int NOT NULL) WITH (site_column = site);
CREATE TABLE breaker (site int PRIMARY KEY, is_open boolean NOT NULL) WITH (site_column = site);
CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ DECLARE reserve_mw int; BEGIN
    SELECT mw INTO reserve_mw FROM reserve WHERE site = 0;
    IF %s < 50 THEN UPDATE breaker SET is_open = true WHERE is_reachable(site); END IF;
    UPDATE breaker SET is_open = true WHERE site = 0;
END $$;
"""


def check_skipped_sites(case: Case) -> None:
    cluster = case.start_cluster(site_count=4, replica_count=1, settings=support.LONG_TIMEOUTS)
    client = cluster.connect_client(0)
    client.apply_definitions(SCHEMA % ("reserve_mw * 1.0::float8" if case.is_control else "reserve_mw"))
    client.execute_sql("INSERT INTO reserve VALUES (0, 1000)")
    client.execute_sql("INSERT INTO breaker VALUES (0, false), (1, false), (2, false)")
    cluster.kill_nodes((1, 0))
    time.sleep(2)
    expect_equal("skipped sites", client.call_procedure("trip", criticality=15).skipped_sites, ())


if __name__ == "__main__":
    run_case(check_skipped_sites)

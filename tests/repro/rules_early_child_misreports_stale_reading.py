"""A parallel child that waits for an expired reading until its control point aborts with stale_reading.

Trigger: an UPDATE of two sites triggers a check of a sensor whose reading has just expired.
Expected: stale_reading, and the contingency commits.
Control: `coupling => 'sequential'`.
"""

import time
from collections import Counter
from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
    WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
CREATE TABLE line (site integer PRIMARY KEY, revision integer) WITH (site_column = site);
CREATE PROCEDURE check_line() LANGUAGE plpgsql AS $$
DECLARE line_mw float8;
BEGIN SELECT mw INTO line_mw FROM flow WHERE site = 0; UPDATE line SET revision = line_mw WHERE site = 2; END $$;
CREATE PROCEDURE trip_line() LANGUAGE plpgsql AS $$ BEGIN UPDATE line SET revision = -1 WHERE site = 2; END $$;
CREATE PROCEDURE change_line() LANGUAGE plpgsql AS $$
BEGIN
    UPDATE line SET revision = revision + 1 WHERE site = 1;
    PERFORM trigger_transaction(check_line(), deadline => '200ms', contingency => trip_line() %s);
END $$;
"""


def check_reason(case: Case) -> None:
    client = case.start_cluster().connect_client()
    client.apply_definitions(SCHEMA % (", coupling => 'sequential'" * case.is_control))
    client.execute_sql("INSERT INTO line VALUES (1, 0), (2, 0)")
    client.publish_readings("flow", [(0, 100.0, datetime.now(UTC))])
    time.sleep(5.1)
    for _ in range(10):
        client.execute_sql("CALL change_line()")
        time.sleep(0.3)
    rows = client.execute_sql(
        "SELECT procedure_name, status, reason FROM firmdb_transactions "
        "WHERE site = 0 AND procedure_name IN ('check_line', 'trip_line')"
    ).rows
    expect_equal(
        "outcomes",
        Counter((name, status, reason if status != "committed" else "") for name, status, reason in rows),
        Counter({("check_line", "aborted", "stale_reading"): 10, ("trip_line", "committed", ""): 10}),
    )


run_case(check_reason)

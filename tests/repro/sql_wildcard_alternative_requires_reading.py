"""A query on readings fails because of an alternative of OR that is false or is never evaluated.

Trigger: an optional filter such as `(only_line = 0 OR line = only_line)`, called with 0 for "all lines".
Expected: the sum of the readings, which are all fresh, as in release 825fe29.
Got: `stale_reading` for line 0 or site -1, or `division by zero`.
Control: the same conditions with arguments that name existing readings.
"""

from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1 minute');
"""
# The condition, the argument, and the argument of the control.
CONDITIONS = [
    ("site = 0 AND (choice = 0 OR line = choice)", 0, 10),
    ("line = 10 AND (choice = -1 OR site = choice)", -1, 0),
    ("site = 0 AND (choice = 0 OR line = 100 / choice)", 0, 10),
    ("site = 0 AND ((choice > 0 AND line = choice) OR mw > 500)", 0, 10),
]


def check_conditions(case: Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.publish_readings("flow", [(0, 10, 600.0, datetime.now(UTC))])
    failures = []
    for condition, argument, control_argument in CONDITIONS:
        client.apply_definitions(
            "CREATE OR REPLACE PROCEDURE sum_flows(choice int, OUT total float8) LANGUAGE plpgsql AS $$"
            f" BEGIN SELECT sum(mw) INTO total FROM flow WHERE {condition}; END $$"
        )
        try:
            result = client.execute_sql("CALL sum_flows($1, NULL)", [control_argument if case.is_control else argument])
            expect_equal(condition, result.rows, [(600.0,)])
        except case.firmdb.AbortedError as error:
            failures.append(f"{condition}: {error.reason}")
    expect_equal("failed conditions", failures, [])


run_case(check_conditions)

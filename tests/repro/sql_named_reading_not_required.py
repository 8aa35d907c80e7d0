"""A query silently omits a missing reading that it names by its full key.

Triggers: (1) the key's value is a whole number of type numeric or double precision, as `floor`, `round` and a
driver's float parameter give; (2) `OR` joins the full key to a range that contains it, or to another condition.
Expected: `stale_reading`, because line 20 has never reported.
Got: the transaction commits without the reading.
Control: integer keys, and a range that does not contain the key.
"""

from datetime import UTC, datetime

import harness

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1 minute');
"""
CONDITIONS = ["line = floor(205 / 10)", "line IN (10, 20.0)", "(line = 20 OR line > 15)", "(line = 20 OR mw > 900)"]
CONTROL_CONDITIONS = ["line = 205 / 10", "line IN (10, 20)", "(line = 20 OR line > 25)"]


def check_conditions(case: harness.Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.publish_readings("flow", [(0, 10, 600.0, datetime.now(UTC))])
    committed_conditions = []
    for condition in CONTROL_CONDITIONS if case.is_control else CONDITIONS:
        try:
            client.execute_sql(f"SELECT sum(mw) FROM flow WHERE site = 0 AND {condition}")
            committed_conditions.append(condition)
        except case.firmdb.StaleReadingError:
            pass
    harness.expect_equal("conditions that committed without line 20", committed_conditions, [])


harness.run_case(check_conditions)

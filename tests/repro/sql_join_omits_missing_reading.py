"""A join silently omits a missing reading whose full key its conditions give with `IN` or `OR`.

Trigger: `corridor c JOIN flow f ON f.site = 0 AND f.line IN (c.first_line, c.second_line)`, where the second line
has never reported. The planner does not see that the condition gives a full key, and scans `flow` first.
Expected: `stale_reading`, "for each row of a join whose conditions give a reading's full key" (docs/sql.md).
Got: the transaction commits with the sum of one line. The same join fails correctly with another order in FROM.
Control: the key is given by equalities.
"""

from datetime import UTC, datetime

import harness

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1 minute');
CREATE TABLE corridor (site int, id int, first_line int, second_line int, PRIMARY KEY (site, id))
    WITH (site_column = site);
"""
SOURCES = [
    "corridor c JOIN flow f ON f.site = 0 AND f.line IN (c.first_line, c.second_line)",
    "flow f JOIN corridor c ON f.site = c.site AND (f.line = c.first_line OR f.line = c.second_line)",
    "flow f JOIN corridor c ON (f.site, f.line) IN ((c.site, c.first_line), (c.site, c.second_line))",
]
CONTROL_SOURCES = [
    "corridor c JOIN flow f ON f.site = 0 AND f.line = c.second_line",
    "flow f JOIN corridor c ON f.site = c.site AND f.line = c.second_line",
]


def check_joins(case: harness.Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO corridor VALUES (0, 1, 10, 20)")
    client.publish_readings("flow", [(0, 10, 600.0, datetime.now(UTC))])
    for source in CONTROL_SOURCES if case.is_control else SOURCES:
        try:
            outcome = client.execute_sql(f"SELECT sum(f.mw) FROM {source}").rows
        except case.firmdb.StaleReadingError:
            outcome = "stale_reading"
        harness.expect_equal(source, outcome, "stale_reading")


harness.run_case(check_joins)

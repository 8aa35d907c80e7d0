"""A left join still omits a missing reading that an alternative of its WHERE clause names.

Trigger: `LEFT JOIN flow f ON f.site = c.site` with an optional filter, or with an alternative `IS NOT NULL`, in WHERE.
The filter names line 20, which has never reported.
Expected: `stale_reading`, as for the inner join.
Got: the query commits without that line.
Control: the inner join.
"""

from datetime import UTC, datetime

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1 minute');
CREATE TABLE corridor (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
"""
CONDITIONS = ["$1 = 0 OR f.line = $1", "f.line = $1 OR (f.mw > 900) IS TRUE", "f.line = $1 OR f.mw IS NOT NULL"]


def check_conditions(case: Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO corridor VALUES (0, 1)")
    client.publish_readings("flow", [(0, 10, 600.0, datetime.now(UTC))])
    join = "JOIN" if case.is_control else "LEFT JOIN"
    committed = []
    for condition in CONDITIONS:
        query = f"SELECT sum(f.mw) FROM corridor c {join} flow f ON f.site = c.site WHERE {condition}"
        try:
            committed.append((condition, client.execute_sql(query, [20]).rows))
        except case.firmdb.StaleReadingError:
            continue
    expect_equal("queries that committed", committed, [])


run_case(check_conditions)

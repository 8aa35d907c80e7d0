"""A left join omits a missing reading that one alternative of its WHERE clause names.

Trigger: `LEFT JOIN flow f ON f.site = c.site WHERE f.line = c.line OR f.mw > 900`; line 20 has never reported.
Expected: `stale_reading`, as for the inner join that has the same result.
Got: the query commits without the reading.
Control: the inner join.
"""

from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '1 minute');
CREATE TABLE corridor (site int, line int, PRIMARY KEY (site, line)) WITH (site_column = site);
"""


def check_join(case: Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO corridor VALUES (0, 10), (0, 20)")
    client.publish_readings("flow", [(0, 10, 600.0, datetime.now(UTC))])
    join = "JOIN" if case.is_control else "LEFT JOIN"
    try:
        result = client.execute_sql(
            f"SELECT sum(f.mw) FROM corridor c {join} flow f ON f.site = c.site WHERE f.line = c.line OR f.mw > 900"
        )
    except case.firmdb.StaleReadingError:
        return
    raise PromiseBroken(f"the query committed {result.rows} without line 20")


run_case(check_join)

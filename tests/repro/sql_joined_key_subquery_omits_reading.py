"""CHANGELOG.md: "A missing reading or frame fails its query however the query names it"; docs/sql.md, Readings.

Trigger: no fault. Line 2 has never reported. A query sums lines 1 and 2, which `IN (SELECT ...)` lists, at a site that
another reading table gives.
Expected: `stale_reading`, as for `line IN (1, 2)` on the table itself, or the statement is rejected.
Got: it commits with 500 MW instead of 1,000 MW.
Control: line 2 has reported.
"""

from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '30s');
CREATE TABLE frequency (site int, bus int, hz float8, sampled_at timestamptz, PRIMARY KEY (site, bus))
    WITH (site_column = site, time_column = sampled_at, valid_for = '30s');
CREATE TABLE corridor (site int, line int, PRIMARY KEY (site, line)) WITH (site_column = site);
"""
QUERIES = {
    "plain": "SELECT sum(mw) FROM flow WHERE site = 0 AND line IN (1, 2)",
    "subquery_join": """SELECT sum(mw) FROM frequency q JOIN flow f ON f.site = q.site
        WHERE q.bus = 1 AND q.hz < 49.5 AND f.line IN (SELECT line FROM corridor)""",
}


def check_sums(case: Case) -> str:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO corridor VALUES (0, 1), (0, 2)")
    client.publish_readings("frequency", [(0, 1, 49.0, datetime.now(UTC))])
    lines = (1, 2) if case.is_control else (1,)
    client.publish_readings("flow", [(0, line, 500.0, datetime.now(UTC)) for line in lines])
    results = {}
    for name, query in QUERIES.items():
        try:
            results[name] = client.execute_sql(query).rows[0][0]
        except (case.firmdb.StaleReadingError, case.firmdb.InvalidRequestError) as error:
            results[name] = error.reason
    if any(isinstance(result, float) and result != 1000.0 for result in results.values()):
        raise PromiseBroken(f"sum(mw) by query: {results}")
    return f"sum(mw) by query: {results}"


run_case(check_sums)

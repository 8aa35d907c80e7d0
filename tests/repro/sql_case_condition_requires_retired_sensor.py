"""docs/sql.md, Retiring sensors: a sensor fails its readers only until it is deleted. Supported SQL has PostgreSQL's
semantics, so a branch of a CASE that no row takes raises no error.

Trigger: no fault. Line 7 is retired. Queries scan a site, and use CASE to choose each row's limit, or have a branch
that no row takes.
Expected: 1, as with the release, and as for `mw > CASE line WHEN 7 THEN 900 ELSE 500 END`.
Got: `stale_reading` for line 7, and "more than one row returned by a subquery".
Control: line 7 is not retired, and the subquery has one row.
"""

from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '30s');
CREATE TABLE tie_line (site int, line int, PRIMARY KEY (site, line)) WITH (site_column = site);
"""
CONDITIONS = (
    "mw > CASE line WHEN 7 THEN 900 ELSE 500 END",
    "CASE line WHEN 7 THEN mw > 900 ELSE mw > 500 END",
    "CASE WHEN line IN (SELECT line FROM tie_line) THEN mw > 900 ELSE mw > 500 END",
    "CASE WHEN mw > 5000 THEN line = (SELECT line FROM tie_line) ELSE mw > 500 END",
)


def check_conditions(case: Case) -> str:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO tie_line VALUES (0, 7)")
    client.publish_readings("flow", [(0, line, 600.0 / line, datetime.now(UTC)) for line in (1, 7, 8)])
    if not case.is_control:
        client.execute_sql("DELETE FROM flow WHERE site = 0 AND line = 7")
        client.execute_sql("INSERT INTO tie_line VALUES (0, 8)")
    results = {}
    for condition in CONDITIONS:
        try:
            results[condition] = client.execute_sql(f"SELECT count(*) FROM flow WHERE site = 0 AND {condition}").rows
        except case.firmdb.Error as error:
            results[condition] = str(error)
    if failures := {condition: result for condition, result in results.items() if result != [(1,)]}:
        raise PromiseBroken(f"expected [(1,)], got {failures}")
    return "each query counts one line"


run_case(check_conditions)

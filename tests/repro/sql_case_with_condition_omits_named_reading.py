"""CHANGELOG.md: "A missing reading or frame fails its query however the query names it", also "under NOT or CASE".

Trigger: no fault. Line 7 has never reported. A sum selects lines 1 and 7 by their full keys, in a CASE that has a
condition as one of its results.
Expected: `stale_reading`, as for the same condition with AND and OR.
Got: 600, the flow of line 1 alone. 58365e87 does the same.
Control: line 7 has reported.
"""

from datetime import UTC, datetime

from harness import Case, PromiseBroken, run_case

SCHEMA = """
CREATE TABLE flow (site int, line int, mw float8, sampled_at timestamptz, PRIMARY KEY (site, line))
    WITH (site_column = site, time_column = sampled_at, valid_for = '30s');
"""
CONDITIONS = (
    "(line = 1 OR line = 7 AND mw > 0)",
    "CASE line WHEN 1 THEN true WHEN 7 THEN true END",
    "CASE line WHEN 1 THEN true WHEN 7 THEN mw > 0 END",
    "CASE WHEN line IN (1, 7) THEN mw > 0 ELSE false END",
    "CASE WHEN site = 0 THEN line IN (1, 7) ELSE line = 3 END",
)


def check_conditions(case: Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    lines = (1, 7, 8) if case.is_control else (1, 8)
    client.publish_readings("flow", [(0, line, 600.0, datetime.now(UTC)) for line in lines])
    results = {}
    for condition in CONDITIONS:
        try:
            results[condition] = client.execute_sql(f"SELECT sum(mw) FROM flow WHERE site = 0 AND {condition}").rows
        except case.firmdb.Error as error:
            results[condition] = error.reason
    expected = [(1200.0,)] if case.is_control else "stale_reading"
    if failures := {condition: result for condition, result in results.items() if result != expected}:
        raise PromiseBroken(f"expected {expected}, got {failures}")


run_case(check_conditions)

"""Number parameters are still compared as text if an earlier expression has made one of them text.

Trigger: `$1 > $2` follows `$1` in the select list, or `$1 || ' MW'`; the values are 1000.0 and 900.0.
Expected: true, or the error that asks for a cast.
Got: false, which an INSERT stores.
Control: the comparison comes first.
"""

import contextlib

from harness import Case, expect_equal, run_case

SCHEMA = "CREATE TABLE alarm (site int PRIMARY KEY, note text, is_overloaded boolean) WITH (site_column = site)"
STATEMENTS = [
    "SELECT $1, $1 > $2",
    "INSERT INTO alarm (site, note, is_overloaded) VALUES (0, $1 || ' MW', $1 > $2) RETURNING is_overloaded",
]
CONTROL_STATEMENTS = [
    "SELECT $1 > $2",
    "INSERT INTO alarm (site, is_overloaded, note) VALUES (0, $1 > $2, $1 || ' MW') RETURNING is_overloaded",
]


def check_comparisons(case: Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    wrong_statements = []
    for statement in CONTROL_STATEMENTS if case.is_control else STATEMENTS:
        with contextlib.suppress(case.firmdb.InvalidRequestError):
            if not client.execute_sql(statement, [1000.0, 900.0]).rows[0][-1]:
                wrong_statements.append(statement)
    expect_equal("statements in which 1000.0 > 900.0 is false", wrong_statements, [])


run_case(check_comparisons)

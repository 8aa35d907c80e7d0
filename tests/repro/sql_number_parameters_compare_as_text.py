"""Two number parameters of the client library are compared as text, so 1000 > 900 is false.

Trigger: an operator or function whose operands are all parameters, such as `$1 > $2`, `$1 BETWEEN $2 AND $3` or
`greatest($1, $2)`. Their type is inferred as text, as in PostgreSQL, but the node then formats the numbers as text
instead of rejecting them.
Expected: true is stored, or the statement is rejected.
Got: false is stored.
Control: the first parameter has a cast.
"""

import harness

SCHEMA = "CREATE TABLE breaker (site int PRIMARY KEY, is_open boolean) WITH (site_column = site)"


def check_comparison(case: harness.Case) -> str | None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    try:
        client.execute_sql(f"INSERT INTO breaker VALUES (0, $1{'::float8' * case.is_control} > $2)", [1000.0, 900.0])
    except case.firmdb.InvalidRequestError as error:
        return f"the statement is rejected: {error}"
    harness.expect_equal("1000.0 > 900.0", client.execute_sql("SELECT is_open FROM breaker").rows[0][0], True)
    return None


harness.run_case(check_comparison)

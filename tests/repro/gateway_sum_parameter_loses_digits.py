"""An integer parameter beside sum(bigint) keeps its digits, and so does the result.

Trigger:  a bigint column sums to 2^53 + 1. Statements compare that sum with a parameter, or add one to it.
Expected: exact integers, as in PostgreSQL and for a literal.
Got:      `sum(b) = $1` is false through the gateway, and `coalesce(sum(b), $1)` is a double that is 1 too small.
Control:  the parameter has a cast to bigint.
"""

import psycopg
from harness import Case, expect_equal, run_case

TOTAL = 2**53 + 1


def check_sum(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(
        "CREATE TABLE t (site int, id int, b bigint, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    client.execute_sql(f"INSERT INTO t VALUES (0, 1, {TOTAL - 1}), (0, 2, 1)")
    parameter = "$1::bigint" if case.is_control else "$1"
    connection = psycopg.connect(cluster.start_gateway(), autocommit=True)
    result = connection.pgconn.exec_params(f"SELECT sum(b) = {parameter} FROM t".encode(), [str(TOTAL).encode()])
    total = client.execute_sql(f"SELECT coalesce(sum(b), {parameter}) FROM t", [0]).rows[0][0]
    expect_equal("the comparison and the sum", (result.get_value(0, 0), total), (b"t", TOTAL))


run_case(check_sum)

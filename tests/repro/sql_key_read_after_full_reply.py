"""A statement within the limits reads a range and a key at another site.

Trigger: the range has exactly the 20,000 rows that fill one reply.
Expected: the count and the row.
Got: "a read of site 1 exceeds 20000 rows".
Control: the range has 19,999 rows.
"""

from harness import Case, PromiseBroken, expect_equal, run_case


def check_read(case: Case) -> None:
    client = case.start_cluster(site_count=2, replica_count=1).connect_client()
    client.apply_definitions("CREATE TABLE t (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site)")
    for first_id in range(0, 21_000, 1000):
        rows = ",".join(f"(1, {first_id + index})" for index in range(1000))
        client.execute_sql(f"INSERT INTO t VALUES {rows}", timeout=20)
    row_count = 19_999 if case.is_control else 20_000
    query = (
        f"SELECT (SELECT count(*) FROM t WHERE site = 1 AND id < {row_count}), "
        "(SELECT id FROM t WHERE site = 1 AND id = 20500)"
    )
    try:
        expect_equal("rows", client.execute_sql(query, timeout=20).rows, [(row_count, 20_500)])
    except case.firmdb.Error as error:
        raise PromiseBroken(str(error)) from error


run_case(check_read)

"""sum(bigint) divides like a numeric, as in PostgreSQL, also from a record field.

Trigger:  a procedure selects a sum of 18 into a record, and divides that field by 4.
Expected: 4.5.
Got:      4, because the field was a plain bigint.
Control:  the query divides the sum.
"""

from harness import Case, expect_equal, run_case

SCHEMA = """
CREATE TABLE meter (site int PRIMARY KEY, kwh bigint) WITH (site_column = site);
CREATE PROCEDURE compute_share(OUT share float8) LANGUAGE plpgsql AS $$
DECLARE totals record;
BEGIN
    SELECT sum(kwh) AS total, sum(kwh) / 4 AS quarter INTO totals FROM meter;
    share := {expression};
END $$;
"""


def check_division(case: Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA.format(expression="totals.quarter" if case.is_control else "totals.total / 4"))
    client.execute_sql("INSERT INTO meter VALUES (0, 18)", timeout=5)
    expect_equal("the share", client.execute_sql("CALL compute_share(NULL)", timeout=5).rows[0][0], 4.5)


run_case(check_division)

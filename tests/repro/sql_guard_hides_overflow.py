"""docs/sql.md: the supported subset has PostgreSQL's semantics, in which an integer overflow is an error.

Trigger: no fault. A procedure updates a row if `used * 2 >= lim`, and `used * 2` exceeds the range of an integer.
The condition is a guard, which its site evaluates in exact arithmetic.
Expected: `data_error`, as in PostgreSQL.
Got: it commits, with the result of the exact arithmetic.
Control: the condition has coalesce(), so the row is read.
"""

import harness

SCHEMA = """
CREATE TABLE budget (site int PRIMARY KEY, used int, lim int, call_count int) WITH (site_column = site);
CREATE PROCEDURE count_call() LANGUAGE plpgsql AS $$ BEGIN
    UPDATE budget SET call_count = call_count + 1 WHERE site = 0 AND {used} * 2 >= lim;
    IF NOT FOUND THEN RAISE EXCEPTION 'less than half is used'; END IF;
END $$;
"""


def check_overflow(case: harness.Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA.format(used="coalesce(used, 0)" if case.is_control else "used"))
    client.execute_sql("INSERT INTO budget VALUES (0, 2000000000, 2100000000, 0)")
    try:
        client.call_procedure("count_call", [])
        result = "committed"
    except case.firmdb.AbortedError as error:
        result = error.reason
    harness.expect_equal("result", result, "data_error")


harness.run_case(check_overflow)

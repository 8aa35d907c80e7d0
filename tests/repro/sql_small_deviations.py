"""Small, independent deviations from PostgreSQL 15 that docs/sql.md does not list.

Each case has a statement that shows one, an equivalent statement for the control, and PostgreSQL's rows for both.
Expected: those rows.
Got: an error or other rows, in every case.
"""

import harness

SCHEMA = """
CREATE TABLE item (site int, id int, amount int, ratio float8, code text, PRIMARY KEY (site, id)) WITH
    (site_column = site);
CREATE TABLE slot (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site);
"""
SPARSE_IDS = ", ".join(map(str, range(3, 1100)))
CASES = {
    "a NaN constant differs from itself": (
        "SELECT nullif(ratio, 'NaN'), count(*) FROM item GROUP BY 1",
        "SELECT r, count(*) FROM (SELECT nullif(ratio, 'NaN') r FROM item) s GROUP BY 1",
        [(1.0, 3)],
    ),
    "CASE is not named after its ELSE column": (
        "SELECT CASE WHEN amount > 5 THEN -1 ELSE amount END FROM item ORDER BY amount LIMIT 1",
        "SELECT CASE WHEN amount > 5 THEN -1 ELSE amount END AS amount FROM item ORDER BY amount LIMIT 1",
        [(-1,)],
    ),
    "a hash key is evaluated before its table's filter": (
        "SELECT a.id FROM item a JOIN item b ON b.code <> 'none' AND a.amount = b.code::int",
        "SELECT a.id FROM item a JOIN item b ON a.amount = nullif(b.code, 'none')::int",
        [(3,)],
    ),
    "a key is evaluated although a condition without columns is false": (
        "DO $$ DECLARE n int := 0; BEGIN PERFORM FROM item WHERE n <> 0 AND site = 0 AND id = 10 / n; END $$",
        "DO $$ DECLARE n int := 0; BEGIN PERFORM FROM item WHERE n <> 0 AND site = 0 AND id + 0 = 10 / n; END $$",
        [],
    ),
    "SELECT INTO evaluates the rows after the first": (
        "DO $$ DECLARE n int; BEGIN SELECT 1 / (amount - 9) INTO n FROM item; END $$",
        "DO $$ DECLARE n int; BEGIN SELECT 1 / (amount - 9) INTO n FROM item LIMIT 1; END $$",
        [],
    ),
    "missing rows of a lock-free UPDATE count as writes": (
        f"UPDATE item SET ratio = 1 WHERE site = 0 AND id IN ({SPARSE_IDS})",
        f"UPDATE item SET ratio = ratio * 1 WHERE site = 0 AND id IN ({SPARSE_IDS})",
        [],
    ),
    "ignored rows of ON CONFLICT DO NOTHING count as writes": (
        "INSERT INTO slot SELECT a.site, a.id FROM slot a, slot b ON CONFLICT DO NOTHING",
        "INSERT INTO slot SELECT DISTINCT a.site, a.id FROM slot a, slot b ON CONFLICT DO NOTHING",
        [],
    ),
}


def check_cases(case: harness.Case) -> None:
    client = case.start_cluster(site_count=1, replica_count=1).connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO item VALUES (0, 1, 1, 1, 'none'), (0, 2, 2, 1, 'none'), (0, 3, 9, 1, '9')")
    client.execute_sql("INSERT INTO slot VALUES " + ", ".join(f"(0, {index})" for index in range(40)))
    deviations = {}
    for name, (statement, control_statement, expected) in CASES.items():
        try:
            actual = [
                tuple(row) for row in client.execute_sql(control_statement if case.is_control else statement).rows
            ]
        except case.firmdb.AbortedError as error:
            actual = error.reason
        if actual != expected:
            deviations[name] = actual
    harness.expect_equal("deviations", deviations, {})


harness.run_case(check_cases)

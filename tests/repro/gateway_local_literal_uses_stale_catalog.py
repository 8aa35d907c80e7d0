"""A literal gets the session's zone exactly if its column or parameter is a timestamptz.

Trigger: another client replaces a table, so that a column changes between text and timestamptz. A psycopg2 session
(simple protocol, autocommit) in Europe/Berlin then inserts '2025-01-01 10:00' at once.
Expected: the text is unchanged, and the time is 09:00 UTC.
Got: the time is 10:00 UTC, and the text is rewritten to '2025-01-01 09:00:00+00'.
Control: the session waits 0.5 s after the DDL.
"""

import time

import psycopg2
from harness import Case, expect_equal, run_case

EXPECTED_VALUES = {"text": "2025-01-01 10:00", "timestamptz": "2025-01-01 09:00:00+00"}


def check_literals(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    connection = psycopg2.connect(cluster.start_gateway())
    connection.autocommit = True
    cursor = connection.cursor()
    cursor.execute("SET timezone = 'Europe/Berlin'")
    client = cluster.connect_client()
    wrong_values = []
    for type_name in list(EXPECTED_VALUES) * 5:
        client.apply_definitions(
            f"DROP TABLE IF EXISTS outage; CREATE TABLE outage (site int PRIMARY KEY, at {type_name}) "
            "WITH (site_column = site)"
        )
        time.sleep(0.5 * case.is_control)
        cursor.execute("INSERT INTO outage VALUES (0, '2025-01-01 10:00')")
        stored_value = client.execute_sql("SELECT at::text FROM outage").rows[0][0]
        if stored_value != EXPECTED_VALUES[type_name]:
            wrong_values.append((type_name, stored_value))
        time.sleep(0.2)
        cursor.execute("SELECT '2025-01-01'::timestamptz")
    expect_equal("wrong values", wrong_values, [])


run_case(check_literals)

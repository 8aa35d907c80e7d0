"""A statement that names its row's full key at a healthy site does not need another site.

Trigger: site 2 is down. The key of a row at site 0 is passed as Decimal, which the driver declares as numeric.
Expected: the UPDATE commits, as at 825fe29.
Got: 53000, because the statement scans the table at every site.
Control: the key is passed as int.
"""

import time
from decimal import Decimal

import psycopg
from harness import Case, expect_equal, run_case


def check_numeric_key(case: Case) -> None:
    cluster = case.start_cluster(site_count=3, replica_count=1)
    connection = psycopg.connect(cluster.start_gateway(), autocommit=True)
    connection.execute(
        "CREATE TABLE breaker (site int, id int, is_open boolean, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    connection.execute("INSERT INTO breaker VALUES (0, 1, false)")
    cluster.kill_nodes((2, 0))
    time.sleep(1)
    key = (0, 1) if case.is_control else (Decimal(0), Decimal(1))
    try:
        result = connection.execute("UPDATE breaker SET is_open = true WHERE site = %s AND id = %s", key).rowcount
    except psycopg.Error as error:
        result = f"{error.sqlstate} {error.diag.message_primary}"
    expect_equal("updated rows", result, 1)


run_case(check_numeric_key)

"""docs/sql.md: DDL is applied at every site when it returns. An `INSERT` that starts later uses the new table.

Trigger:  another client replaces a reading table: `mw` becomes float8 instead of integer, and `limit_mw` defaults to
          900 instead of 100. Directly after the DDL has returned, a gateway session inserts 0.4 MW without `limit_mw`.
Expected: the row is (0.4, 900).
Got:      the `INSERT` succeeds, and stores (0, 100): the gateway uses the dropped table's type and default.
Control:  the `INSERT` starts 0.3 s after the DDL.
"""

import time

import psycopg
from harness import Case, PromiseBroken, run_case

ROUND_COUNT = 10
TABLE = """DROP TABLE IF EXISTS flow;
CREATE TABLE flow (site int PRIMARY KEY, mw {}, limit_mw float8 DEFAULT {}, sampled_at timestamptz)
WITH (site_column = site, time_column = sampled_at, valid_for = '10s')"""
INSERT = "INSERT INTO flow (site, mw, sampled_at) VALUES (0, 0.4, now())"


def check_readings(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    connection = psycopg.connect(cluster.start_gateway(), autocommit=True, prepare_threshold=None)
    wrong_rows = []
    for _ in range(ROUND_COUNT):
        client.apply_definitions(TABLE.format("integer", 100))
        time.sleep(0.3)
        connection.execute(INSERT)
        client.apply_definitions(TABLE.format("float8", 900))
        if case.is_control:
            time.sleep(0.3)
        try:
            connection.execute(INSERT)
        except psycopg.Error as error:
            print(f"the INSERT failed: {error}")
            continue
        row = tuple(client.execute_sql("SELECT mw, limit_mw FROM flow WHERE site = 0").rows[0])
        if row != (0.4, 900):
            wrong_rows.append(row)
    if wrong_rows:
        raise PromiseBroken(f"{len(wrong_rows)} of {ROUND_COUNT} rows are {wrong_rows[0]} instead of (0.4, 900.0)")


run_case(check_readings)

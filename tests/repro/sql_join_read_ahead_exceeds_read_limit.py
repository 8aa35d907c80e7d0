"""docs/sql.md, docs/transactions.md: a join reads a table by primary key, and may read 4,096 keys and 32 MiB.

Trigger: no fault. A plan of 1,500 rows is joined by key with a table of 200,000 rows of 200 bytes on 4 shards. The
matching rows have 300 KB.
Expected: the sum is 1,500.
Got: "the transaction's reads exceed 33554432 bytes". After 1,024 lookups, it reads ahead up to six key ranges of 2 MiB
at each shard, and is charged for them.
Control: the table is not split.
"""

import random

import harness
from checkers import sql_support

SHARD_COUNT = 4
ROW_COUNT = 200_000
PLAN_SIZE = 1500
BATCH_SIZE = 2000
SCHEMA = """
CREATE TABLE plan (home int, step int, site int, id int, PRIMARY KEY (home, step)) WITH (site_column = home);
CREATE TABLE meter (site int, id int, kw int, address text, PRIMARY KEY (site, id)) WITH (site_column = site%s);
"""
INSERT_METERS = "INSERT INTO meter SELECT 0, id, 1, repeat('x', 200) FROM unnest($1::int[]) AS id"
INSERT_PLAN = "INSERT INTO plan SELECT 0, step, 0, id FROM unnest($1::int[]) WITH ORDINALITY AS meters (id, step)"
JOIN = "SELECT sum(kw) FROM plan JOIN meter USING (site, id) WHERE home = 0"


def check_join(case: harness.Case) -> None:
    client = sql_support.start_sharded_cluster(case, [SHARD_COUNT]).connect_client()
    client.apply_definitions(SCHEMA % ("" if case.is_control else ", shard_column = id"))
    for first_id in range(0, ROW_COUNT, BATCH_SIZE):
        client.execute_sql(INSERT_METERS, [list(range(first_id, first_id + BATCH_SIZE))], timeout=30)
    ids = random.Random(1).sample(range(ROW_COUNT), PLAN_SIZE)
    client.execute_sql(INSERT_PLAN, [ids], timeout=30)
    by_array = client.execute_sql("SELECT sum(kw) FROM meter WHERE site = 0 AND id = ANY ($1)", [ids], timeout=30)
    assert by_array.rows == [(PLAN_SIZE,)]
    try:
        total = client.execute_sql(JOIN, timeout=30).rows[0][0]
    except case.firmdb.Error as error:
        if error.reason != "limit_exceeded":
            raise
        total = str(error).partition(" (transaction")[0]
    harness.expect_equal("sum of the join", total, PLAN_SIZE)


harness.run_case(check_join)

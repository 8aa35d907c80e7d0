"""docs/sql.md, Large tables: a statement reads a durable table in pages, and keeps only the rows that it needs.

Trigger: no fault. A site has 8 shards, and a split table has 170,000 rows of 30 small columns.
Expected: count(*) is 170,000, and an UPDATE with a condition outside the key changes its 2 rows.
Got: both fail with "execution exceeds the memory limit of 67108864 bytes". One run decodes a full page of each shard,
with a cell for every column.
Control: the table is not split.
"""

import harness
from checkers import sql_support

SHARD_COUNT = 8
ROW_COUNT = 170_000
BATCH_SIZE = 2000
SETTING_COLUMNS = "".join(f"setting_{index} int DEFAULT 1, " for index in range(26))
SCHEMA = f"""
CREATE TABLE meter (site int, id int, stage int DEFAULT 0, is_open boolean DEFAULT false, {SETTING_COLUMNS}
    PRIMARY KEY (site, id)) WITH (site_column = site%s)
"""


def check_scans(case: harness.Case) -> None:
    client = sql_support.start_sharded_cluster(case, [SHARD_COUNT]).connect_client()
    client.apply_definitions(SCHEMA % ("" if case.is_control else ", shard_column = id"))
    for first_id in range(0, ROW_COUNT, BATCH_SIZE):
        ids = list(range(first_id, first_id + BATCH_SIZE))
        client.execute_sql("INSERT INTO meter (site, id) SELECT 0, id FROM unnest($1::int[]) AS id", [ids], timeout=30)
    client.execute_sql("UPDATE meter SET stage = 1 WHERE site = 0 AND id IN (5, $1)", [ROW_COUNT - 1])

    def run_query(text: str) -> object:
        try:
            return client.execute_sql(text, timeout=30).rows
        except case.firmdb.Error as error:
            if error.reason != "limit_exceeded":
                raise
            return str(error).partition(" (transaction")[0]

    queries = ["SELECT count(*) FROM meter", "UPDATE meter SET is_open = true WHERE stage = 1 RETURNING id"]
    harness.expect_equal("results", [run_query(text) for text in queries], [[(ROW_COUNT,)], [(5,), (ROW_COUNT - 1,)]])


harness.run_case(check_scans)

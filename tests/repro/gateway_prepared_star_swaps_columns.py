"""A prepared statement returns each value under its own column name, or fails with 0A000.

Trigger: a table is replaced by one in which two columns of one type have changed places. asyncpg has `SELECT *` in
its statement cache.
Expected: low = 10 and high = 90. PostgreSQL raises 0A000, and asyncpg prepares the statement again.
Got: low = 90 and high = 10, for the rest of the connection's life.
The control replaces the table with the same column order.
"""

import asyncio

import asyncpg
import harness

REPLACE_TABLE = """
DROP TABLE IF EXISTS band;
CREATE TABLE band (site int, id int, {}, PRIMARY KEY (site, id)) WITH (site_column = site)"""


async def read_bands(options, column_lists):
    owner, reader = await asyncpg.connect(**options), await asyncpg.connect(**options)
    for columns in column_lists:
        await owner.execute(REPLACE_TABLE.format(columns))
        await owner.execute("INSERT INTO band (site, id, low, high) VALUES (0, 1, 10, 90)")
        await asyncio.sleep(0.5)
        row = await reader.fetchrow("SELECT * FROM band")
        harness.expect_equal(f"(low, high) with columns ({columns})", (row["low"], row["high"]), (10, 90))


def check_columns(case):
    options = dict(item.split("=", 1) for item in case.start_cluster().start_gateway().split())
    options["port"] = int(options["port"])
    asyncio.run(
        read_bands(options, ["low int, high int", "low int, high int" if case.is_control else "high int, low int"])
    )


harness.run_case(check_columns)

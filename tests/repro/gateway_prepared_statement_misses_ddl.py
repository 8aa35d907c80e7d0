"""Only 08007 may hide a commit, and a prepared statement whose result types changed fails before it runs.

Trigger: a table is replaced. Just after that DDL has returned, a session with another home runs a cached asyncpg
statement.
Expected: the right row, or an error without an effect.
Got: (1) if bigint became double precision, the value 50 arrives as 4632233691727265792;
(2) if a column is gone, INSERT ... RETURNING * fails with 0A000 although it has committed.
The control waits 300 ms after the DDL.
"""

import asyncio

import asyncpg
import harness

REPLACE_TABLE = """
DROP TABLE IF EXISTS meter;
CREATE TABLE meter (site int PRIMARY KEY, {}) WITH (site_column = site)"""
OLD_COLUMNS = "kw bigint, note text"
INSERT = "INSERT INTO meter (site, kw) VALUES (1, 50) RETURNING *"


async def find_problem(owner, options, new_columns, delay):
    await owner.execute(REPLACE_TABLE.format(OLD_COLUMNS))
    await asyncio.sleep(0.2)
    writer = await asyncpg.connect(**options, database="site1")
    await writer.fetchrow(INSERT)
    await owner.execute(REPLACE_TABLE.format(new_columns))
    await asyncio.sleep(delay)
    try:
        value = (await writer.fetchrow(INSERT))["kw"]
        return f"kw = {value}" if value != 50 else None
    except asyncpg.PostgresError as error:
        is_hidden = error.sqlstate != "08007" and await owner.fetchval("SELECT count(*) FROM meter") > 0
        return f"committed with {error.sqlstate}" if is_hidden else None
    finally:
        await writer.close()


async def list_problems(options, delay):
    owner = await asyncpg.connect(**options)
    problems = [
        await find_problem(owner, options, columns, delay) for columns in ["kw float8, note text", "kw bigint"] * 4
    ]
    return sorted(filter(None, problems))


def check_statements(case):
    options = dict(item.split("=", 1) for item in case.start_cluster().start_gateway().split())
    options["port"] = int(options["port"])
    harness.expect_equal("problems of 8 attempts", asyncio.run(list_problems(options, 0.3 * case.is_control)), [])


harness.run_case(check_statements)

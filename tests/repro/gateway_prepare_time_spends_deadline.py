"""`deadline` counts from a transaction's first query, and the transaction gets at most 2 ms less.

Trigger: asyncpg prepares statements at start-up (Parse, Describe and Flush, without Sync). A second later it runs
one of them.
Expected: the statement has its 100 ms, and succeeds on an idle cluster.
Got: 57014, "the deadline passed before the transaction started".
The control runs `SHOW deadline` after preparing.
"""

import asyncio

import asyncpg
import harness

CONDITION = " OR ".join(f"(id = {index} AND load_kw > $1)" for index in range(40))


async def run_prepared_statement(options, is_control):
    connection = await asyncpg.connect(**options)
    await connection.execute(
        "CREATE TABLE feeder (site int, id int, load_kw int, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    statement = await connection.prepare("SELECT count(*) FROM feeder")
    await statement.fetch()
    await connection.execute("SET deadline = '100ms'")
    reports = [
        await connection.prepare(f"SELECT load_kw + {index} FROM feeder WHERE {CONDITION}") for index in range(300)
    ]
    if is_control:
        await connection.execute("SHOW deadline")
    await asyncio.sleep(1)
    try:
        await statement.fetch()
    except asyncpg.QueryCanceledError as error:
        raise harness.PromiseBroken(f"57014 after preparing {len(reports)} statements: {error}") from error


def check_deadline(case):
    options = dict(item.split("=", 1) for item in case.start_cluster().start_gateway().split())
    asyncio.run(run_prepared_statement({**options, "port": int(options["port"])}, case.is_control))


harness.run_case(check_deadline)

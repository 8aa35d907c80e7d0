"""A fractional parameter that is added to sum(bigint) is not truncated.

Trigger:  a bigint column sums to 11. asyncpg evaluates `sum(kwh) - $1 >= 9` with 2.5.
Expected: false, as in PostgreSQL, where that parameter is numeric.
Got:      true. The gateway describes the parameter as a bigint, so the driver sends 2.
Control:  the parameter has a cast to float8.
"""

import asyncio

import asyncpg
from harness import Case, expect_equal, run_case

SCHEMA = "CREATE TABLE meter (site int, id int, kwh bigint, PRIMARY KEY (site, id)) WITH (site_column = site)"


def check_sum(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    client = cluster.connect_client()
    client.apply_definitions(SCHEMA)
    client.execute_sql("INSERT INTO meter VALUES (0, 1, 7), (0, 2, 4)")
    options = dict(option.split("=", 1) for option in cluster.start_gateway().split())
    parameter = "$1::float8" if case.is_control else "$1"

    async def fetch_comparison() -> object:
        connection = await asyncpg.connect(**options)
        return await connection.fetchval(f"SELECT sum(kwh) - {parameter} >= 9 FROM meter", 2.5)

    expect_equal("11 - 2.5 >= 9", asyncio.run(fetch_comparison()), False)


run_case(check_sum)

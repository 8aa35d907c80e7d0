"""Only the unsent rows of a connection's portals count against their 32 MiB.

Trigger: asyncpg opens 12 cursors in one block, one after another, and reads each to its end.
Expected: all are read, as at 825fe29.
Got: 54000 "a connection may hold 2048 portals of 32 MiB in total", although no row is unsent.
Control: each cursor has its own block.
"""

import asyncio
import contextlib

import asyncpg
from harness import GATEWAY_PORT, Case, PromiseBroken, run_case

COLUMNS = ", ".join(f"phase_{index} int" for index in range(6))


async def read_cursors(password: str, is_control: bool) -> None:
    connection = await asyncpg.connect(host="127.0.0.1", port=GATEWAY_PORT, user="admin", password=password)
    await connection.execute(
        f"CREATE TABLE meter (site int, id int, {COLUMNS}, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    await connection.copy_records_to_table("meter", records=[(0, index, *[1] * 6) for index in range(15_000)])
    async with contextlib.nullcontext() if is_control else connection.transaction():
        for index in range(12):
            try:
                async with connection.transaction() if is_control else contextlib.nullcontext():
                    cursor = await connection.cursor("SELECT * FROM meter")
                    while await cursor.fetch(5000):
                        pass
            except asyncpg.ProgramLimitExceededError as error:
                raise PromiseBroken(f"cursor {index}: {error}") from error


def check_portal_quota(case: Case) -> None:
    cluster = case.start_cluster(site_count=1, replica_count=1)
    asyncio.run(read_cursors(cluster.start_gateway().rpartition("password=")[2], case.is_control))


run_case(check_portal_quota)

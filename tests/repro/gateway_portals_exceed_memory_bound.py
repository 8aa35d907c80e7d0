"""A connection's portals are bounded ("32 MiB in total"), so one client costs only its own connection.

Trigger: a role without any privilege opens 12 portals with a pg_catalog result of 40 MB each, in one block.
Expected: an error, or a gateway that grows by less than 256 MiB.
Got: the gateway keeps every result, about 500 MiB. The 2,048 allowed portals of one connection would take 80 GiB.
The control's results are short.
"""

import asyncio
import re
from pathlib import Path

import asyncpg
import harness


def read_resident_mib(process):
    return int(re.search(r"VmRSS:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) // 1024


async def open_portals(gateway, options, text_length):
    admin = await asyncpg.connect(**options)
    await admin.execute("CREATE ROLE guest PASSWORD 'guest'")
    guest = await asyncpg.connect(**{**options, "user": "guest", "password": "guest"})
    initial_mib = read_resident_mib(gateway)
    await guest.transaction().start()
    try:
        for _ in range(12):
            cursor = await guest.cursor("SELECT $1 FROM pg_attribute a, pg_attribute b", "x" * text_length)
            await cursor.fetch(2)
    except asyncpg.ProgramLimitExceededError as error:
        print(error)
    growth_mib = read_resident_mib(gateway) - initial_mib
    if growth_mib > 256:
        raise harness.PromiseBroken(f"the gateway grew by {growth_mib} MiB")


def check_memory(case):
    cluster = case.start_cluster()
    options = dict(item.split("=", 1) for item in cluster.start_gateway().split())
    asyncio.run(
        open_portals(cluster.gateway, {**options, "port": int(options["port"])}, 10 if case.is_control else 4000)
    )


harness.run_case(check_memory)

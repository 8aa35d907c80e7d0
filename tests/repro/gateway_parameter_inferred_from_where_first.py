"""With asyncpg, the parameter 2.5 silently becomes 2, although its first use is `$1::float8`.

PostgreSQL infers a parameter's type from the select list before WHERE. If LIMIT and WHERE come first, a comparison
with an integer there makes it an integer, and asyncpg truncates the value to the described type. The expected rows are
those of PostgreSQL 15 through the same driver. `--control` casts every use of the parameter.
"""

import asyncio

import asyncpg
from harness import Case, PromiseBroken, run_case

CASES = [
    ("SELECT id, kw / $1::float8 FROM feeder WHERE kw > $1", [(2, 4.0)]),
    ("SELECT id, mw / $1 FROM feeder WHERE $1 <> 0", [(1, 1.0), (2, 40.0)]),
    ("SELECT id, mw - $1 FROM feeder WHERE $1 = 0 OR mw > $1", [(2, 97.5)]),
    ("INSERT INTO setpoint SELECT site, id, $1::float8 FROM feeder WHERE kw > $1 RETURNING id, mw", [(2, 2.5)]),
    ("SELECT site FROM feeder GROUP BY site HAVING sum(kwh) >= $1", [(1,)]),
]


async def list_differences(case: Case, options: dict[str, str]) -> list[str]:
    connection = await asyncpg.connect(**options)
    await connection.execute(
        "CREATE TABLE feeder (site int, id int, kw int, kwh bigint, mw float8, PRIMARY KEY (site, id)) "
        "WITH (site_column = site);"
        "CREATE TABLE setpoint (site int, id int, mw float8, PRIMARY KEY (site, id)) WITH (site_column = site)"
    )
    await connection.execute("INSERT INTO feeder VALUES (0, 1, 2, 2, 2.5), (1, 2, 10, 10, 100)")
    differences = []
    for statement, expected in CASES:
        text = statement.replace("$1", "$1::float8") if case.is_control else statement
        rows = [tuple(row) for row in await connection.fetch(text, 2.5)]
        if rows != expected:
            differences.append(f"{text} with 2.5: expected {expected}, got {rows}")
    return differences


def check_parameter_types(case: Case) -> str:
    options = dict(item.split("=", 1) for item in case.start_cluster(site_count=2).start_gateway().split())
    if differences := asyncio.run(list_differences(case, options)):
        raise PromiseBroken("\n  ".join([f"{len(differences)} of {len(CASES)} statements differ", *differences]))
    return "all statements equal PostgreSQL"


if __name__ == "__main__":
    run_case(check_parameter_types)

"""The gateway ignores a parameter's declared type if it is numeric, or an integer of another width.

Trigger: a driver sends a `numeric` parameter (psycopg's Decimal, JDBC's BigDecimal) or a `bigint` one.
Expected: PostgreSQL's values, or an error.
Got: `10 / Decimal(4)` stores 2; `Decimal(9) < Decimal(10)` is false, because they are compared as text;
`1::bigint << 40` is 256; the negation of a bigint is rounded to a double.
Control: the statements cast the parameters.
"""

from decimal import Decimal

import harness
import psycopg
from psycopg.types.numeric import Int8

STATEMENTS = [
    ("UPDATE feeder SET share = load_kw / {} WHERE site = 0 RETURNING share", "numeric", [Decimal(4)], 2.5),
    ("SELECT {0} < {0}", "numeric", [Decimal(9), Decimal(10)], True),
    ("SELECT greatest({0}, {0})::float8", "numeric", [Decimal("9.5"), Decimal("10.5")], 10.5),
    ("SELECT {0} * {0}", "numeric", [Decimal("1.5"), Decimal(2)], 3),
    ("SELECT round({})", "numeric", [Decimal("2.5")], 3),
    ("SELECT {} << 40", "bigint", [Int8(1)], 2**40),
    ("SELECT (-{})::bigint", "bigint", [2**53 + 1], -(2**53) - 1),
    ("SELECT abs({}) / 2", "integer", [5], 2),
]


def check_parameters(case: harness.Case) -> None:
    connection = psycopg.connect(case.start_cluster(site_count=1, replica_count=1).start_gateway(), autocommit=True)
    connection.execute(
        "CREATE TABLE feeder (site int PRIMARY KEY, load_kw int, share float8) WITH (site_column = site)"
    )
    connection.execute("INSERT INTO feeder VALUES (0, 10, 0)")
    wrong_answers = []
    for template, type_name, parameters, expected in STATEMENTS:
        text = template.format(f"(%s::{type_name})" if case.is_control else "%s")
        try:
            actual = connection.execute(text, parameters).fetchall()[0][0]
        except (psycopg.ProgrammingError, psycopg.DataError):
            if case.is_control:
                raise
            continue
        if actual != expected:
            wrong_answers.append(f"{text} with {parameters}: {actual!r} instead of {expected!r}")
    harness.expect_equal("wrong answers", wrong_answers, [])


harness.run_case(check_parameters)

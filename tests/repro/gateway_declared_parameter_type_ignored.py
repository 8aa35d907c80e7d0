"""Arithmetic on a parameter follows the type that the driver declares, as in PostgreSQL.

Trigger: psycopg 3 sends Decimal as numeric (JDBC's setBigDecimal does the same), and int as an integer type.
Expected: PostgreSQL 15's results, which are listed below. An error is accepted too.
Got: integer division, text comparison, interval arithmetic and binary rounding. The UPDATE stores 1 instead of 1.5.
The control writes the same values as literals.
"""

from decimal import Decimal

import harness
import psycopg

CASES = [
    ("UPDATE feeder SET load_mw = load_kw / %s RETURNING load_mw", [Decimal(1000)], 1.5),
    ("SELECT count(*) FROM feeder WHERE load_kw / %s > 0.7", [Decimal(2000)], 1),
    ("SELECT %s < %s", [Decimal(9), Decimal(10)], True),
    ("SELECT greatest(%s, %s)::float8", [Decimal("9.5"), Decimal("10.5")], 10.5),
    ("SELECT %s + %s", [Decimal("0.1"), Decimal("0.2")], 0.3),
    ("SELECT round(%s)", [Decimal("2.5")], 3),
    ("SELECT 'limit ' || %b", [Decimal("1.50")], "limit 1.50"),
    ("SELECT abs(%s) / 2", [7], 3),
    ("SELECT abs(%s)::bigint", [-9007199254740993], 9007199254740993),
]


def format_literal(value):
    return f"({value}::numeric)" if isinstance(value, Decimal) else f"({value})"


def check_parameters(case):
    connection = psycopg.connect(case.start_cluster().start_gateway(), autocommit=True)
    connection.execute(
        "CREATE TABLE feeder (site int PRIMARY KEY, load_kw int, load_mw float8) WITH (site_column = site)"
    )
    connection.execute("INSERT INTO feeder VALUES (0, 1500, 0)")
    wrong_count = 0
    for text, values, expected in CASES:
        literal_text = text.replace("%b", "%s") % tuple(map(format_literal, values))
        try:
            actual = connection.execute(*([literal_text] if case.is_control else [text, values])).fetchone()[0]
        except psycopg.Error as error:
            print(f"{text} {values}: failed with {error.sqlstate}")
            continue
        if actual != expected:
            wrong_count += 1
            print(f"{text} {values}: expected {expected!r}, got {actual!r}")
    harness.expect_equal("wrong results", wrong_count, 0)


harness.run_case(check_parameters)

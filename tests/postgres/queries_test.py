"""Compares joins, subqueries, DISTINCT, INSERT ... SELECT and trigonometry with PostgreSQL."""

import itertools
import math
import random
from pathlib import Path

from comparison_test_case import SEED, ComparisonTestCase, run_query
from query_generator import TABLES, QueryGenerator

COLUMNS = "peer_site int, peer_id smallint, n int, label text, ratio float8"
STATEMENTS = Path(__file__).with_name("queries.sql").read_text().split("\n\n")
FUNCTIONS = [
    *("sin", "cos", "tan", "cot", "asin", "acos", "atan", "degrees", "radians"),
    *("sind", "cosd", "tand", "cotd", "asind", "acosd", "atand"),
    *("sinh", "cosh", "tanh", "asinh", "acosh", "atanh"),
]


class QueriesTest(ComparisonTestCase):
    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        generator = random.Random(SEED)
        choices = (range(4), range(8), range(6), ["'a'", "'b'", "''"], [-1.5, 0, 2, 2.5])
        cls.create_table("report", "total bigint DEFAULT 7, made_at timestamptz")
        for table in TABLES:
            cls.create_table(table, COLUMNS)
            for key in generator.sample(list(itertools.product(range(3), range(8))), 18):
                row = [*key, *(generator.choice([*values, "NULL"]) for values in choices)]
                for connection in (cls.postgres, cls.firmdb):
                    connection.execute(f"INSERT INTO {table} VALUES ({', '.join(map(str, row))})")
        cls.postgres.execute("SET jit = off")

    @classmethod
    def create_table(cls, name: str, columns: str) -> None:
        statement = f"CREATE TABLE {name} (site int, id int, {columns}, PRIMARY KEY (site, id))"
        cls.postgres.execute(statement)
        cls.firmdb.execute(f"{statement} WITH (site_column = site)")

    def test_statements(self) -> None:
        self.assert_same_results(STATEMENTS)

    def test_array_parameters(self) -> None:
        for placeholder in ("%t", "%b"):
            for column, values in (("id", [1, 5]), ("label", ["a", None]), ("ratio", [2.5, -1.5])):
                query = f"SELECT count(*) FROM meter WHERE {column} = ANY ({placeholder})"
                expected, actual = (
                    connection.execute(query, [values]).fetchall()
                    for connection in (self.postgres, self.firmdb)
                )
                self.assertEqual(actual, expected, query)

    def test_column_names(self) -> None:
        for query in STATEMENTS:
            if query.startswith("SELECT") and run_query(self.postgres, query) != "ERROR":
                expected, actual = (
                    [column.name for column in connection.execute(query).description or ()]
                    for connection in (self.postgres, self.firmdb)
                )
                self.assertEqual(actual, expected, query)

    def test_generated_queries(self) -> None:
        generator = QueryGenerator(SEED)
        self.assert_same_results(generator.generate_query() for _ in range(1500))

    def test_parameters_in_a_transaction_block(self) -> None:
        statements = [
            "INSERT INTO line SELECT site, id + %(n)s, site, id, %(n)s, %(s)s FROM bus",
            """SELECT b.id, l.label, (SELECT count(*) FROM line WHERE n = %(n)s AND site = b.site)
               FROM bus b JOIN line l ON l.site = b.site AND l.id = b.id + %(n)s ORDER BY 1, 3""",
        ]
        with (
            self.postgres.transaction(force_rollback=True),
            self.firmdb.transaction(force_rollback=True),
        ):
            self.assert_same_results(statements, {"n": 50, "s": "new"})

    def test_trigonometry_at_special_values(self) -> None:
        calls = ["pi()", "asind(0.5)", "acosd(-0.5)", "atand(1)", "asin(2)", "degrees(1e308)"]
        calls += [f"{name}('{x}')" for name in FUNCTIONS for x in (0, "NaN", "Infinity")]
        calls += [f"{name}({x})" for name in ("tand", "cotd") for x in range(-720, 721, 45)]
        calls += [f"cosd({x})" for x in range(-720, 721, 30) if x % 60 == 0 or x % 90 == 0]
        calls += [f"sind({x})" for x in range(-690, 721, 60)]
        for y, x in itertools.product((-1.0, 0, 1), repeat=2):
            calls += [f"atan2({y}, {x})", f"atan2d({y}, {x})"]
        self.assert_same_results(f"SELECT ({call} + 0)::text" for call in calls)

    def test_trigonometry_at_random_values(self) -> None:
        generator = random.Random(SEED)
        for name, bound in itertools.product(FUNCTIONS, [1, 400] * 10):
            query = f"SELECT {name}({generator.uniform(-bound, bound)})"
            expected, actual = run_query(self.postgres, query), run_query(self.firmdb, query)
            if actual != expected:
                self.assertTrue(name.endswith("d"), f"{query}: {actual} != {expected}")
                self.assertTrue(math.isclose(actual[0][0], expected[0][0], rel_tol=1e-14), query)

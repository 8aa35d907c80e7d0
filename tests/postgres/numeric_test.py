"""Runs generated expressions on FirmDB and on a PostgreSQL server, and compares their text."""

import random
from collections.abc import Sequence
from decimal import Decimal

from comparison_test_case import SEED, ComparisonTestCase
from expression_generator import ExpressionGenerator

ROW_COUNT = 12
TABLE = (
    "CREATE TABLE operand (site int, id int, s smallint, i int, b bigint, PRIMARY KEY (site, id))"
)


class NumericTest(ComparisonTestCase):
    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        cls.postgres.execute(TABLE)
        cls.firmdb.execute(f"{TABLE} WITH (site_column = site)")
        generator = random.Random(SEED)
        rows = ["(0, 0, 100, 110, 9223372036854775807)", "(0, 1, NULL, 0, 9007199254740993)"]
        for key in range(len(rows), ROW_COUNT):
            values = [generator.randint(-bound, bound) for bound in (200, 10**5, 10**14)]
            rows.append(str((0, key, *values)))
        for connection in (cls.postgres, cls.firmdb):
            connection.execute(f"INSERT INTO operand VALUES {', '.join(rows)}")

    def generate_expressions(self, count: int, integer_names: Sequence[str]) -> list[str]:
        generator = ExpressionGenerator(SEED, integer_names)
        return [generator.generate_expression() for _ in range(count)]

    def test_constants(self) -> None:
        self.assert_same_results(
            f"SELECT ({expression})::text" for expression in self.generate_expressions(2000, [])
        )

    def test_columns(self) -> None:
        self.assert_same_results(
            f"SELECT ({expression})::text FROM operand WHERE site = 0 AND id = {index % ROW_COUNT}"
            for index, expression in enumerate(self.generate_expressions(2000, "sib"))
        )

    def test_skippable_operands_that_fail(self) -> None:
        # PostgreSQL's planner evaluates a skipped operand only if it is constant.
        generator = ExpressionGenerator(SEED, "sib")
        self.assert_same_results(
            f"SELECT ({generator.generate_skipping()})::text FROM operand"
            f" WHERE site = 0 AND id = {index % ROW_COUNT}"
            for index in range(1000)
        )

    def test_filters(self) -> None:
        generator = ExpressionGenerator(SEED, ["site", "id", "s", "i"])
        self.assert_same_results(
            f"SELECT id FROM operand WHERE {generator.generate_condition(0)} ORDER BY id"
            for _ in range(500)
        )

    def test_aggregates(self) -> None:
        generator = ExpressionGenerator(SEED, "sib")
        self.assert_same_results(
            f"SELECT {call.format(argument)}::text FROM operand WHERE site = 0"
            for argument in ["s", "i", *(generator.generate_numeric(1) for _ in range(100))]
            # Of equal values with different scales, min and max may return any.
            for call in ("sum({})", "avg({})", "round(min({}), 99)", "round(max({}), 99)")
        )
        self.assert_same_results(
            f"SELECT ({expression})::text FROM operand WHERE id >= {first_id}"
            for expression in ("avg(b)", "avg(i) * 3", "sum(i) / 7", "sum(i::bigint) / 7")
            for first_id in range(ROW_COUNT + 1)
        )

    def test_parameters(self) -> None:
        expressions = self.generate_expressions(300, ["(%(n)s + 0.0)"])
        for value in (100, Decimal("1.15")):
            self.assert_same_results(
                (
                    f"SELECT ({expression.replace(' % ', ' %% ')})::text"
                    for expression in expressions
                ),
                {"n": value},
            )

    def test_variables(self) -> None:
        calls = []
        for index, expression in enumerate(self.generate_expressions(100, "sib")):
            for connection in (self.postgres, self.firmdb):
                connection.execute(
                    f"""CREATE PROCEDURE compute_{index}(s smallint, i int, b bigint, OUT t text)
                    LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
                        SELECT {expression} AS v INTO r;
                        t := r.v::text;
                    END $$"""
                )
            calls.append(f"CALL compute_{index}(100::smallint, -12345, 9007199254740993, NULL)")
        self.assert_same_results(calls)

    def test_values_derived_from_sum_of_bigint(self) -> None:
        totals = "(SELECT sum(i::bigint) AS total FROM operand GROUP BY id % 3) AS totals"
        self.assert_same_results(
            f"SELECT ({value} / 7)::text FROM {totals}"
            for value in ("min(total)", "max(total)", "sum(total)", "nullif(5, max(total))")
        )
        statements = (
            "t := r.total / 7",
            "t := sqrt(abs(r.total))",
            "SELECT max(r.total + id) / 7 INTO t FROM operand",
            "FOR i IN 1..2 LOOP r.total := r.total / 7; END LOOP; t := r.total",
            "IF r.total IS NULL THEN r.total := 0.5; END IF; t := r.total / 7",
            "SELECT 2.5 INTO r.total; t := r.total",
            "FOR r IN SELECT sum(id::bigint) AS total FROM operand LOOP t := r.total / 7; END LOOP",
        )
        for index, statement in enumerate(statements):
            for connection in (self.postgres, self.firmdb):
                connection.execute(
                    f"""CREATE PROCEDURE divide_{index}(OUT t text) LANGUAGE plpgsql AS $$
                    DECLARE r record; BEGIN
                        SELECT sum(i::bigint) AS total INTO r FROM operand; {statement};
                    END $$"""
                )
        self.assert_same_results(f"CALL divide_{index}(NULL)" for index in range(len(statements)))

    def test_undeclared_parameter_beside_sum_of_bigint(self) -> None:
        def run_prepared(connection, expression, value):
            query = f"SELECT ({expression})::text FROM operand WHERE id = 1"
            connection.pgconn.prepare(b"", query.encode())
            parameter_type = connection.pgconn.describe_prepared(b"").param_type(0)
            return parameter_type, connection.pgconn.exec_prepared(b"", [value]).get_value(0, 0)

        expressions = [
            *(f"sum(b) {operator} $1" for operator in ("+", "-", "*", "/", "%", "=", "<")),
            *(f"{name}($1, sum(b))" for name in ("coalesce", "least", "nullif", "mod")),
            "CASE WHEN count(*) = 0 THEN sum(b) ELSE $1 END",
            "sum(b) IS DISTINCT FROM $1",
            "sum(b) IN ($1, 1)",
            "$1 IN (SELECT sum(b) FROM operand WHERE id = 1)",
        ]
        for expression in expressions:
            for value in (b"2.5", b"9007199254740993"):
                with self.subTest(expression=expression, value=value):
                    expected = run_prepared(self.postgres, expression, value)
                    self.assertIsNotNone(expected[0])
                    self.assertEqual(run_prepared(self.firmdb, expression, value), expected)

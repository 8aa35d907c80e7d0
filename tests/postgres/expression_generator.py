"""Generates SQL expressions that mix decimal literals with integers and doubles."""

import random
from collections.abc import Sequence

COMPARISONS = ("=", "<>", "<", "<=", ">", ">=")


class ExpressionGenerator:
    """`integer_names` are the columns, variables or parameters that the expressions may use."""

    def __init__(self, seed: int, integer_names: Sequence[str]) -> None:
        self._random = random.Random(seed)
        self._integer_names = integer_names

    def generate_integer(self) -> str:
        if self._integer_names and self._random.random() < 0.6:
            return self._random.choice(self._integer_names)
        bound = 10 ** self._random.choice((1, 1, 2, 3, 6, 12))
        return f"({self._random.randint(-bound, bound)})"

    def generate_literal(self) -> str:
        whole = self._random.randrange(10 ** self._random.choice((0, 1, 1, 1, 3, 5, 21)))
        digit_count = self._random.choice((0, 1, 1, 2, 2, 3, 7, 24))
        fraction = "".join(self._random.choices("0123456789", k=digit_count))
        tie = self._random.choice(("", "", "5"))
        exponent = f"e{self._random.randint(-9, 9)}" if self._random.random() < 0.1 else ""
        return f"({self._random.choice(('', '', '-'))}{whole}.{fraction}{tie}{exponent})"

    def generate_numeric(self, depth: int) -> str:
        """Returns an expression whose type in PostgreSQL is numeric."""
        if depth == 0:
            return self.generate_literal()
        choose = self._random.choice
        value = self.generate_numeric(depth - 1)
        other = self.generate_operand(depth - 1)
        left, right = choose(((value, other), (other, value)))
        first, second = self._random.sample((self.generate_product(), self.generate_integer()), 2)
        if self._random.random() < 0.5:
            return f"({left} {choose('+-**//%')} {right})"
        return choose(
            (
                f"(-{value})",
                f"{choose(('abs', 'round', 'floor', 'ceil', 'trunc'))}({value})",
                f"{choose(('round', 'trunc'))}({left}, {self._random.randint(-3, 6)})",
                f"sqrt(abs({value}))",
                f"round(round({value} % 100, 3) ^ {self._random.randint(0, 4)}, 16)",
                f"{choose(('least', 'greatest', 'nullif', 'mod'))}({left}, {right})",
                f"coalesce({first}, {second})",
                f"(CASE WHEN {self.generate_condition(depth - 1)} THEN {first} ELSE {second} END)",
                f"{value}::{choose(('smallint', 'integer', 'bigint', 'float8', 'text'))}::numeric",
            )
        )

    def generate_product(self) -> str:
        """Cannot fail, so it suits an operand that only one of the servers may evaluate."""
        return f"({self.generate_integer()} * {self.generate_literal()})"

    def generate_skipping(self) -> str:
        """Returns an expression that skips some operands, which fail for some values of a name."""
        choose = self._random.choice
        first, second, third = (
            choose(("(1.5 / ({} % 3))", "sqrt({}::numeric)", "({}::smallint + 0.5)")).format(
                choose(self._integer_names)
            )
            for _ in range(3)
        )
        name = choose(self._integer_names)
        condition = f"{name} % 3 {choose(COMPARISONS)} 0"
        return choose(
            (
                f"coalesce(nullif({name} % 2, 0), {first}, {second})",
                f"CASE WHEN {condition} THEN {first} ELSE {name} END",
                f"CASE WHEN {condition} THEN {name} WHEN {first} > 0 THEN {second} ELSE 0 END",
                f"CASE {name} % 3 WHEN 0 THEN {first} WHEN 1 THEN {third} ELSE {name} END",
                f"({name} % 3 BETWEEN 1 AND {first})",
                f"({name} % 2 IN (0, {first}))",
            )
        )

    def generate_operand(self, depth: int) -> str:
        is_integer = self._random.random() < 0.6
        return self.generate_integer() if is_integer else self.generate_numeric(depth)

    def generate_condition(self, depth: int) -> str:
        choose = self._random.choice
        value = self.generate_numeric(depth)
        integer = self.generate_integer()
        literal = self.generate_literal()
        comparison = choose(COMPARISONS)
        near_zero = choose(("-1.5", "-1.0", "-0.5", "0.0", "0.5", "1.0", "1.5"))
        return choose(
            (
                f"({value} {comparison} {self.generate_operand(depth)})",
                f"({integer} % 3 {comparison} {near_zero})",
                f"({integer} {comparison} {value})",
                # Both sides are equal, unless an operator rounds.
                f"({integer} * ({literal} + 1) {comparison} {integer} * {literal} + {integer})",
                f"({integer} BETWEEN {literal} AND {self.generate_product()})",
                f"({integer} IN ({literal}, {self.generate_product()}, {integer} * 1.0))",
            )
        )

    def generate_expression(self) -> str:
        depth = self._random.randint(1, 3)
        value = self.generate_numeric(depth)
        return self._random.choice(
            (
                value,
                value,
                self.generate_condition(depth - 1),
                f"{value}::{self._random.choice(('smallint', 'integer', 'bigint'))}",
                # PostgreSQL prints some doubles above 2^53 with more digits than they need.
                f"({value} % 1e9 + {self.generate_literal()}::float8 / 1e24)",
            )
        )

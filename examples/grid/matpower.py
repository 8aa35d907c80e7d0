"""Reads the parts of a MATPOWER case (format version 2) that a DC power flow needs."""

import math
import re
from dataclasses import dataclass
from pathlib import Path
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

Floats: TypeAlias = NDArray[np.float64]
Integers: TypeAlias = NDArray[np.int64]
Booleans: TypeAlias = NDArray[np.bool_]

# Zero-based indexes of the columns that are used, by their MATPOWER names.
COLUMNS = {
    "bus": {"BUS_I": 0, "BUS_TYPE": 1, "PD": 2, "GS": 4, "BUS_AREA": 6},
    "gen": {"GEN_BUS": 0, "PG": 1, "GEN_STATUS": 7},
    "branch": {
        "F_BUS": 0,
        "T_BUS": 1,
        "BR_X": 3,
        "RATE_A": 5,
        "TAP": 8,
        "SHIFT": 9,
        "BR_STATUS": 10,
    },
}
ISOLATED_BUS_TYPE = 4


class CaseError(Exception):
    """The case is invalid, or the scenario cannot run on it."""


@dataclass(frozen=True)
class Case:
    """Buses and lines (branches) are indexed from 0 in file order."""

    bus_number: Integers
    bus_area: Integers
    load_mw: Floats
    generation_mw: Floats
    from_bus: Integers
    to_bus: Integers
    mw_per_radian: Floats
    shift_radians: Floats
    rating_mw: Floats
    is_in_service: Booleans


@dataclass(frozen=True)
class Matrix:
    columns: dict[str, Floats]
    line_numbers: list[int]

    def check_column(self, column: str, is_valid: Booleans, problem: str) -> None:
        if not is_valid.all():
            row = int(np.argmin(is_valid))
            value = self.columns[column][row]
            raise CaseError(f"line {self.line_numbers[row]}: {column} = {value:.10g} {problem}")


def parse_number(token: str, location: str) -> float:
    try:
        if math.isfinite(value := float(token)):
            return value
    except ValueError:
        pass
    raise CaseError(f"{location}: {token[:40]!r} is not a finite number")


def parse_matrix(text: str, name: str) -> Matrix:
    match = re.search(rf"\bmpc\.{name}\s*=\s*\[([^\]=]*)(\]?)", text)
    if not match:
        raise CaseError(f"mpc.{name} is missing; expected a MATPOWER case of format version 2")
    first_line_number = text.count("\n", 0, match.start(1)) + 1
    if not match[2]:
        raise CaseError(f"line {first_line_number}: mpc.{name} has no closing bracket")
    rows = [
        (line_number, tokens)
        for line_number, line in enumerate(match[1].split("\n"), first_line_number)
        for row in line.split(";")
        if (tokens := row.replace(",", " ").split())
    ]
    if not rows:
        raise CaseError(f"line {first_line_number}: mpc.{name} has no rows")
    expected_count = max(len(rows[0][1]), max(COLUMNS[name].values()) + 1)
    for line_number, tokens in rows:
        if len(tokens) != expected_count:
            raise CaseError(
                f"line {line_number}: a row of mpc.{name} has {len(tokens)} columns; "
                f"expected {expected_count}"
            )
    columns = {
        column: np.array([parse_number(tokens[index], f"line {number}") for number, tokens in rows])
        for column, index in COLUMNS[name].items()
    }
    return Matrix(columns, [line_number for line_number, _ in rows])


def read_statements(path: Path) -> str:
    """Return the text without comments. Line numbers are unchanged."""
    text = path.read_text(encoding="utf-8-sig", errors="replace")
    comment = r"(?ms)^[ \t]*%\{[ \t]*$.*?(?:^[ \t]*%\}|\Z)|%[^\n]*"
    text = re.sub(comment, lambda match: "\n" * match[0].count("\n"), text)
    if match := re.search(r"\bmpc\.(bus|gen|branch)\([^=\n]*=", text):
        line_number = text.count("\n", 0, match.start()) + 1
        raise CaseError(
            f"line {line_number}: MATLAB code modifies mpc.{match[1]}; "
            "write the evaluated case with MATPOWER's savecase"
        )
    return text


def load_case(path: Path) -> Case:
    """Raise CaseError or OSError."""
    text = read_statements(path)
    buses, generators, branches = (parse_matrix(text, name) for name in COLUMNS)
    match = re.search(r"\bmpc\.baseMVA\s*=([^;\n]*)", text)
    if not match or (base_mva := parse_number(match[1].strip(), "mpc.baseMVA")) <= 0:
        raise CaseError("mpc.baseMVA is missing or not positive")

    bus, generator, branch = buses.columns, generators.columns, branches.columns
    numbers, first_rows = np.unique(bus["BUS_I"], return_index=True)
    buses.check_column("BUS_I", np.isin(np.arange(len(bus["BUS_I"])), first_rows), "is a duplicate")

    def find_buses(matrix: Matrix, column: str) -> Integers:
        matrix.check_column(column, np.isin(matrix.columns[column], numbers), "is not in mpc.bus")
        return np.asarray(first_rows[np.searchsorted(numbers, matrix.columns[column])])

    from_bus, to_bus = find_buses(branches, "F_BUS"), find_buses(branches, "T_BUS")
    is_connected = bus["BUS_TYPE"] != ISOLATED_BUS_TYPE
    is_in_service = (branch["BR_STATUS"] > 0) & is_connected[from_bus] & is_connected[to_bus]
    branches.check_column("BR_X", (branch["BR_X"] != 0) | ~is_in_service, "must not be zero")
    reactance = branch["BR_X"] * np.where(branch["TAP"] == 0, 1, branch["TAP"])
    output_mw = generator["PG"] * (generator["GEN_STATUS"] > 0)
    if output_mw.sum() <= 0:
        raise CaseError("the sum of PG over the generators in service must be positive")
    return Case(
        bus_number=bus["BUS_I"].astype(np.int64),
        bus_area=bus["BUS_AREA"].astype(np.int64),
        load_mw=(bus["PD"] + bus["GS"]) * is_connected,
        generation_mw=np.bincount(
            find_buses(generators, "GEN_BUS"), output_mw, len(numbers)
        ).astype(np.float64),
        from_bus=from_bus,
        to_bus=to_bus,
        mw_per_radian=base_mva / np.where(is_in_service, reactance, np.inf),
        shift_radians=np.radians(branch["SHIFT"]),
        rating_mw=branch["RATE_A"],
        is_in_service=is_in_service,
    )

"""A lossless DC power flow. Each island's generators follow its load in proportion to their PG."""

from collections.abc import Sequence

import cvxopt
import cvxopt.umfpack
import numpy as np
from matpower import Booleans, Case, CaseError, Floats, Integers


def find_islands(case: Case, is_closed: Booleans) -> Integers:
    """Return, for each bus, the index of its island's reference bus."""
    parents = list(range(len(case.bus_number)))

    def find_root(bus: int) -> int:
        while parents[bus] != bus:
            parents[bus] = parents[parents[bus]]
            bus = parents[bus]
        return bus

    for from_bus, to_bus in zip(case.from_bus[is_closed], case.to_bus[is_closed], strict=True):
        parents[find_root(from_bus)] = find_root(to_bus)
    return np.array([find_root(bus) for bus in range(len(parents))])


class Network:
    """One topology, with its susceptance matrix factorized."""

    def __init__(self, case: Case, tripped_lines: Sequence[int] = ()) -> None:
        is_closed = case.is_in_service.copy()
        is_closed[list(tripped_lines)] = False
        self._case = case
        self._susceptance = case.mw_per_radian * is_closed
        self._island = find_islands(case, is_closed)
        references = np.unique(self._island)
        self.island_count = len(references)
        island_generation_mw = self._sum_by_island(case.generation_mw)
        self._is_energized = island_generation_mw > 0
        self._share = case.generation_mw / np.where(
            self._is_energized, island_generation_mw, np.inf
        )

        # Grounding one bus of each island makes the matrix regular. The injections of an island
        # sum to zero, so no power flows to ground.
        start, end, susceptance = case.from_bus, case.to_bus, self._susceptance
        values = [susceptance, susceptance, -susceptance, -susceptance, np.ones(len(references))]
        self._matrix = cvxopt.spmatrix(
            np.concatenate(values).tolist(),
            np.concatenate([start, end, start, end, references]).tolist(),
            np.concatenate([start, end, end, start, references]).tolist(),
        )
        try:
            self._factors = cvxopt.umfpack.numeric(
                self._matrix, cvxopt.umfpack.symbolic(self._matrix)
            )
        except ArithmeticError as error:
            raise CaseError("the susceptance matrix is singular; check BR_X") from error

    def compute_flows(self, load_mw: Floats) -> Floats:
        """Return each line's flow in MW, positive from its from-bus to its to-bus."""
        injection = self._share * self._sum_by_island(load_mw) - load_mw * self._is_energized
        shift_flow = self._susceptance * self._case.shift_radians
        np.add.at(injection, self._case.from_bus, shift_flow)
        np.subtract.at(injection, self._case.to_bus, shift_flow)
        angles = self._solve_angles(injection)
        difference = angles[self._case.from_bus] - angles[self._case.to_bus]
        return np.asarray(self._susceptance * difference - shift_flow)

    def compute_shed_factors(self, line: int) -> Floats:
        """Return, for each bus, the change in the flow of `line` for each MW shed there."""
        # The matrix is symmetric, so one solve gives the line's sensitivity to every bus.
        injection = np.zeros(len(self._island))
        injection[self._case.from_bus[line]] += self._susceptance[line]
        injection[self._case.to_bus[line]] -= self._susceptance[line]
        factors = self._solve_angles(injection)
        return np.asarray(
            (factors - self._sum_by_island(factors * self._share)) * self._is_energized
        )

    def _sum_by_island(self, values: Floats) -> Floats:
        return np.asarray(np.bincount(self._island, values)[self._island], dtype=np.float64)

    def _solve_angles(self, injection_mw: Floats) -> Floats:
        solution = cvxopt.matrix(injection_mw)
        cvxopt.umfpack.solve(self._matrix, self._factors, solution)
        return np.array(solution).ravel()

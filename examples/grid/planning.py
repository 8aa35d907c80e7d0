"""The offline study: sites, ratings, the lines to trip, and a shed plan for each overload."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import TypeAlias

import numpy as np
from matpower import Case, CaseError, Floats, Integers
from power_flow import Network

MAX_BASE_LOADING = 0.9
UNRATED_BASE_LOADING = 0.5
# RATE_A = 0 means unlimited, and a reading cannot contain infinity.
UNLIMITED_RATING_MW = 1e9
TARGET_LOADING = 0.95
MIN_SHED_FACTOR = 0.05
MAX_PLAN_STEP_COUNT = 24
MAX_CANDIDATE_COUNT = 400
MAX_OVERLOADS_PER_TRIP = 12

# kW to shed, by bus index.
ShedPlan: TypeAlias = dict[int, int]


@dataclass(frozen=True)
class Study:
    bus_site: Integers
    rating_mw: Floats
    trips: list[int]
    plans: dict[int, ShedPlan]


def assign_sites(case: Case, site_count: int) -> Integers:
    """Divide the buses, ordered by area and number, into groups of equal size."""
    ranks = np.argsort(np.lexsort((case.bus_number, case.bus_area)))
    return np.asarray(ranks * site_count // len(ranks))


def derive_ratings(case: Case, base_flow_mw: Floats) -> Floats:
    """Use RATE_A, raised where the base case is close to it. Estimate if the case has none."""
    is_rated = case.rating_mw > 0
    if not is_rated.any():
        minimum_mw = max(float(base_flow_mw.mean()), 1.0)
        return np.maximum(base_flow_mw / UNRATED_BASE_LOADING, minimum_mw)
    rating_mw = np.maximum(case.rating_mw, base_flow_mw / MAX_BASE_LOADING)
    return np.where(is_rated, rating_mw, UNLIMITED_RATING_MW)


def plan_shedding(network: Network, line: int, rating_mw: float, load_mw: Floats) -> ShedPlan:
    """Choose the loads that relieve `line` most, and subtract them from `load_mw`."""
    flow_mw = network.compute_flows(load_mw)[line]
    excess_mw = abs(flow_mw) - TARGET_LOADING * rating_mw
    relief = -np.sign(flow_mw) * network.compute_shed_factors(line) * (load_mw > 0.001)
    plan = {}
    for bus in np.argsort(-relief)[:MAX_PLAN_STEP_COUNT].tolist():
        if excess_mw < 0.001 or relief[bus] < MIN_SHED_FACTOR:
            break
        plan[bus] = round(1000 * min(load_mw[bus], excess_mw / relief[bus]))
        load_mw[bus] -= plan[bus] / 1000
        excess_mw -= relief[bus] * plan[bus] / 1000
    return plan


def plan_trip(
    network: Network, study: Study, load_mw: Floats
) -> tuple[dict[int, ShedPlan], Floats]:
    """Return plans for the worst overloads that have none, and the loads that remain."""
    loading = np.abs(network.compute_flows(load_mw)) / study.rating_mw
    remaining_mw = load_mw.copy()
    plans = {
        line: plan_shedding(network, line, study.rating_mw[line], remaining_mw)
        for line in np.argsort(-loading)[:MAX_OVERLOADS_PER_TRIP].tolist()
        if loading[line] > 1 and line not in study.plans
    }
    return plans, remaining_mw


def study_case(
    case: Case, site_count: int, requested_trips: Sequence[int], trip_count: int
) -> Study:
    """Without `requested_trips`, choose up to `trip_count` whose overloads shedding can clear."""
    for line in requested_trips:
        if not 0 <= line < len(case.from_bus) or not case.is_in_service[line]:
            raise CaseError(f"--trip {line + 1} is not a row of mpc.branch that is in service")
    base_network = Network(case)
    base_flow_mw = np.abs(base_network.compute_flows(case.load_mw))
    study = Study(assign_sites(case, site_count), derive_ratings(case, base_flow_mw), [], {})
    load_mw = case.load_mw
    for line in requested_trips or np.argsort(-base_flow_mw)[:MAX_CANDIDATE_COUNT].tolist():
        network = Network(case, [*study.trips, line])
        plans, remaining_mw = plan_trip(network, study, load_mw)
        is_cleared = np.all(np.abs(network.compute_flows(remaining_mw)) < study.rating_mw)
        is_intact = network.island_count == base_network.island_count
        if requested_trips or (plans and is_cleared and is_intact):
            study.trips.append(line)
            study.plans.update(plans)
            load_mw = remaining_mw
        if not requested_trips and len(study.trips) == trip_count:
            break
    if not study.trips:
        raise CaseError(
            "found no trip whose overloads shedding clears; use --rating-scale or --trip"
        )
    return study

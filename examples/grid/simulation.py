"""The closed loop: power flow, sensors, database, actuator."""

import time
from dataclasses import dataclass, field

import numpy as np
from actuator import Actuator
from database import publish_flows
from matpower import Case, Floats
from planning import Study
from power_flow import Network

import firmdb

SAMPLE_PERIOD_SECONDS = 0.2
STABLE_SAMPLE_COUNT = 5


@dataclass
class Recording:
    """`times`, `loadings` and `shed_mw` have one element a sample. Times are in seconds."""

    times: list[float] = field(default_factory=list)
    loadings: list[Floats] = field(default_factory=list)
    shed_mw: list[float] = field(default_factory=list)
    trip_times: dict[int, float] = field(default_factory=dict)
    actions: list[firmdb.Outcome] = field(default_factory=list)
    lost_reading_count: int = 0


def run_simulation(client: firmdb.Client, case: Case, study: Study, timeout: float) -> Recording:
    """Trip the next line after STABLE_SAMPLE_COUNT samples without overload, or `timeout` s."""
    actuator = Actuator(client, case)
    recording = Recording()
    start_time = time.monotonic()

    def take_sample(network: Network) -> None:
        sample_time = time.monotonic()
        actuator.apply_changes()
        flow_mw = network.compute_flows(actuator.load_mw)
        recording.lost_reading_count += publish_flows(client, case, study, flow_mw)
        recording.times.append(sample_time - start_time)
        recording.loadings.append(np.abs(flow_mw) / study.rating_mw)
        recording.shed_mw.append(float((case.load_mw - actuator.load_mw).sum()))
        time.sleep(max(0, sample_time + SAMPLE_PERIOD_SECONDS - time.monotonic()))

    for trip_count in range(len(study.trips) + 1):
        network = Network(case, study.trips[:trip_count])
        trip_time = time.monotonic()
        if trip_count > 0:
            recording.trip_times[study.trips[trip_count - 1]] = trip_time - start_time
        stable_count = 0
        while stable_count < STABLE_SAMPLE_COUNT:
            take_sample(network)
            stable_count = stable_count + 1 if recording.loadings[-1].max() <= 1 else 0
            if time.monotonic() > trip_time + timeout:
                break
    outcomes = map(client.get_outcome, actuator.transaction_ids)
    recording.actions = sorted(outcomes, key=lambda outcome: outcome.decided_at)
    return recording

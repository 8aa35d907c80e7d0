"""Checks P2's time bounds and P5's order. Unlike safety, these depend on the machine.

Every finding fails the run. The stalls that overlap it only help to find its cause.
"""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import combinations
from statistics import mean

from firmdb_audit.check_restarts import list_interruptions_without_restart
from firmdb_audit.history import History, Interval, StormSecond

_GRACE_SECONDS = 0.02
# A fault ends when its nodes report ready. Clients and other sites reconnect within this time.
_RECONNECT_SECONDS = 0.5
_MIN_STORM_SHARE = 0.6
_MIN_STRONG_SECOND_SHARE = 0.75
_COMMIT_SHARE_TOLERANCE = 0.1


@dataclass
class TimingFinding:
    kind: str
    description: str
    excess_seconds: float = 0.0
    # The most that one CPU's probe was stalled in total during the relevant interval.
    cpu_stall_seconds: float = 0.0
    disk_stall_seconds: float = 0.0


def _list_relevant_stalls(history: History, kind: str) -> list[Interval]:
    """A client answers by itself, and the nodes release locks without the client."""
    if kind == "P2.late_answer":
        return history.client_stalls
    if kind == "P2.late_release":
        return history.server_stalls
    return history.client_stalls + history.server_stalls


def _compute_stall_seconds(stalls: list[Interval], start: float, end: float) -> float:
    stall_totals = defaultdict[str, float](float)
    for stall in stalls:
        if stall.started_at < end and stall.ended_at > start:
            stall_totals[stall.description] += stall.measure_overlap(start, end)
    return max(stall_totals.values(), default=0.0)


def _create_finding(
    history: History, kind: str, subject: str, excess: float, start: float, end: float
) -> TimingFinding:
    cpu_stall_seconds = _compute_stall_seconds(_list_relevant_stalls(history, kind), start, end)
    disk_stall_seconds = _compute_stall_seconds(history.disk_stalls, start, end)
    faults = [fault.description for fault in history.faults if fault.measure_overlap(start, end)]
    description = f"{subject} at {start:.3f} during {', '.join(faults) or 'no fault'}"
    return TimingFinding(kind, description, excess, cpu_stall_seconds, disk_stall_seconds)


def _list_isolated_sites(history: History, start: float, end: float) -> set[int]:
    return {
        site
        for fault in history.faults
        if fault.measure_overlap(start - _RECONNECT_SECONDS, end)
        for site in fault.isolated_sites
    }


def check_answer_times(history: History) -> Iterator[TimingFinding]:
    for operation in history.operations:
        start, end = operation.started_at, operation.ended_at
        deadline = max(start + operation.timeout, operation.commit_sent_at)
        subject = f"{operation.kind} {operation.token} ({operation.status})"
        if (excess := end - deadline - _GRACE_SECONDS) > 0:
            yield _create_finding(history, "P2.late_answer", subject, excess, deadline, end)
        if (
            operation.status == "outcome_unknown"
            and operation.client
            and operation.home_site not in _list_isolated_sites(history, start, end)
        ):
            yield _create_finding(history, "P2.unknown_with_quorum", subject, 0, start, end)


def check_lock_times(history: History) -> Iterator[TimingFinding]:
    for lock in history.overdue_locks:
        start, end = lock.deadline, lock.seen_at
        excess = end - start - _GRACE_SECONDS
        if excess > 0 and lock.site not in _list_isolated_sites(history, start, end):
            subject = f"{lock.transaction_id} at site {lock.site}"
            yield _create_finding(
                history, "P2.late_release", subject, excess, start - _GRACE_SECONDS, end
            )


def compute_overload_commit_shares(history: History) -> dict[int, float]:
    """Return the committed share of the overload transactions, by ascending criticality."""
    results = defaultdict[int, list[bool]](list)
    for operation in history.operations:
        if operation.kind == "consume_cpu":
            results[operation.criticality].append(operation.status == "committed")
    return {criticality: round(mean(results[criticality]), 3) for criticality in sorted(results)}


def check_shedding_order(history: History) -> Iterator[TimingFinding]:
    shares = compute_overload_commit_shares(history)
    description = f"commit shares by criticality: {shares}"
    pairs = combinations(shares.values(), 2)
    if any(lower > higher + _COMMIT_SHARE_TOLERANCE for lower, higher in pairs):
        yield TimingFinding("P5.wrong_shedding_order", description)
    elif shares and shares[max(shares)] <= shares[min(shares)] + _COMMIT_SHARE_TOLERANCE:
        # The overload shed nothing or everything, so the run shows no order.
        yield TimingFinding("audit.unchecked_shedding", description)


def check_interruptions(history: History) -> Iterator[TimingFinding]:
    """A replica that gets a CPU misses no clock step, and a failover then expires no reading."""
    for outcome in list_interruptions_without_restart(history):
        start, end = outcome.event_time, outcome.received_at
        yield _create_finding(history, "P4.interruption_at_failover", str(outcome), 0, start, end)


def check_clock_recovery(history: History) -> Iterator[TimingFinding]:
    for operation in history.operations:
        if operation.kind == "probe_recovery" and operation.status != "committed":
            start, timeout = operation.started_at, operation.timeout
            subject = f"a cross-site write was {operation.status} ({operation.reason})"
            yield _create_finding(history, "clock.no_recovery", subject, 0, start, start + timeout)


def _is_cluster_down(history: History, second: StormSecond) -> bool:
    start = second.ended_at - 1 - _RECONNECT_SECONDS
    return any(
        fault.description.startswith("kill_cluster")
        and fault.measure_overlap(start, second.ended_at)
        for fault in history.faults
    )


def check_storm_load(history: History) -> Iterator[TimingFinding]:
    """A run would otherwise pass with a starved generator, or with nodes that shed the storm."""
    seconds = [second for second in history.storm_seconds if not _is_cluster_down(history, second)]
    if not seconds:
        return
    planned_reading_rate, planned_action_rate = history.planned_storm_rates
    reading_rate = max(planned_reading_rate, *(second.reading_count for second in seconds))
    action_rate = max(planned_action_rate, *(second.committed_action_count for second in seconds))
    strong_count = sum(
        second.reading_count > _MIN_STORM_SHARE * reading_rate
        and second.committed_action_count > _MIN_STORM_SHARE * action_rate
        and second.compute_check_commit_share() > _MIN_STORM_SHARE
        for second in seconds
    )
    if strong_count < _MIN_STRONG_SECOND_SHARE * len(seconds):
        yield TimingFinding(
            "audit.weak_storm",
            f"{strong_count} of {len(seconds)} seconds had over {_MIN_STORM_SHARE:.0%} of "
            f"{reading_rate} readings, of {action_rate} committed actions and of their checks",
        )

"""Verifies each outcome that reports a restart, because a `once` rule may then fire again.

docs/clocks.md, "Restart of a site", has the conditions under which a new leader expires readings.
"""

from collections.abc import Iterator

from firmdb_audit.history import History, StreamedOutcome, Violation


def _get_sites(outcome: StreamedOutcome) -> set[int]:
    """Return the transaction's home, and the site of the sensor that fired it."""
    if outcome.firing:
        return {outcome.site, outcome.firing.site}
    if outcome.arguments and not outcome.is_abandonment:
        return {outcome.site, outcome.arguments[0]}
    return {outcome.site, int(outcome.token.partition("/")[0] or outcome.site)}


def _has_restart(history: History, outcome: StreamedOutcome, needs_majority: bool) -> bool:
    return any(
        _get_sites(outcome).intersection(
            fault.restarted_sites if needs_majority else fault.partly_restarted_sites
        )
        and outcome.event_time < fault.ended_at
        and fault.started_at < outcome.received_at
        for fault in history.faults
    )


def _may_have_missed_step(history: History, outcome: StreamedOutcome) -> bool:
    """Whether a site's clocks stepped while replicas ran that have not restarted since."""
    stepped_sites = set[int]()
    for fault in history.faults:
        if fault.clock_step and fault.clock_stepped_at < outcome.received_at:
            stepped_sites.update(fault.isolated_sites)
        if fault.description.startswith("kill_cluster") and fault.ended_at < outcome.event_time:
            stepped_sites.clear()
    return bool(stepped_sites & _get_sites(outcome))


def list_interruptions_without_restart(history: History) -> list[StreamedOutcome]:
    """Return the outcomes that report a restart, although the audit restarted no majority."""
    return [
        outcome
        for outcome in history.list_outcomes()
        if outcome.is_interrupted and not _has_restart(history, outcome, needs_majority=True)
    ]


def check_interruptions(history: History) -> Iterator[Violation]:
    """Omit those that a starved replica can cause, which check_timing.py reports.

    It can miss a clock step, or be elected after its own restart before it has followed a leader.
    """
    for outcome in list_interruptions_without_restart(history):
        if not (
            _has_restart(history, outcome, needs_majority=False)
            or _may_have_missed_step(history, outcome)
        ):
            yield Violation("P4.interruption_without_restart", str(outcome))

"""Checks the rules of schemes.sql against models written from docs/protection-schemes.md.

An unacknowledged sample may or may not be stored, so a model tracks every state that is consistent
with the observed firings. It is a violation if none remains.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise
from operator import itemgetter
from typing import NamedTuple, TypeAlias

from firmdb_audit.history import (
    HOLD_OFF_SECONDS,
    LONG_VALIDITY_SECONDS,
    PICKUP_DELAY_SECONDS,
    VALID_FOR_SECONDS,
    History,
    Sample,
    StreamedOutcome,
    Violation,
)

_HIGH_LEVEL = 2
_ROUNDING_SECONDS = 2e-6
_RECOVERY_SECONDS = 5
_EXPIRY_TOLERANCE_SECONDS = 0.02
_UNORDERED_MESSAGE = "started while an earlier firing"


class _State(NamedTuple):
    previous: Sample | None = None
    is_in_episode: bool = False
    pickup_started_at: float | None = None
    # The episode's latest firing has left the rule due, so a later sample may fire again.
    is_interrupted: bool = False
    # It had no child, whose result could have stayed unknown, so one must.
    must_resume: bool = False
    # When its outcome arrived.
    interrupted_at: float = 0.0
    # Overload made the site skip the previous sample's firing, so this one's needs no outcome.
    is_skipping: bool = False


# The next state, and the `old_sample` argument of each expected firing.
_Transitions: TypeAlias = Iterator[tuple[_State, list[int | None]]]
_Model: TypeAlias = Callable[[History, _State, Sample], _Transitions]


def _step_once(history: History, state: _State, sample: Sample) -> _Transitions:
    is_high = sample.level == _HIGH_LEVEL
    # A sample fires nothing until the interrupted firing has its outcome.
    if is_high and state.is_interrupted:
        start = sample.sampled_at - _RECOVERY_SECONDS
        # The restart itself can follow the sample.
        end = max(sample.answered_at, state.interrupted_at)
        if not state.must_resume or any(
            fault.measure_overlap(start, end) for fault in history.faults
        ):
            yield state._replace(previous=sample), []
    is_due = is_high and (state.is_interrupted or not state.is_in_episode)
    yield _State(sample, is_high), [None] * is_due


def _step_hysteresis(history: History, state: _State, sample: Sample) -> _Transitions:
    if 0 < sample.level < _HIGH_LEVEL:
        yield state, []
    else:
        yield from _step_once(history, state, sample)


def _step_previous(_: History, state: _State, sample: Sample) -> _Transitions:
    old = state.previous
    yield _State(sample), [old.number] if old and old.level != sample.level else []


def _step_pickup(history: History, state: _State, sample: Sample) -> _Transitions:
    if sample.level != _HIGH_LEVEL or state.is_in_episode:
        yield from _step_once(history, state, sample)
        return
    for started_at in _list_pickup_starts(history, state, sample):
        excess = sample.sampled_at - started_at - PICKUP_DELAY_SECONDS
        # The feed's clock does not step with its site's.
        tolerance = _ROUNDING_SECONDS + history.get_clock_step(
            [sample.site], started_at, sample.answered_at
        )
        if excess >= -tolerance and started_at < sample.sampled_at:
            yield _State(sample, is_in_episode=True), [None]
        if excess < tolerance:
            yield _State(sample, pickup_started_at=started_at), []


def _list_pickup_starts(history: History, state: _State, sample: Sample) -> list[float]:
    """The delay restarts if the previous sample expired, under either value of `valid_for`."""
    if state.previous is None or state.pickup_started_at is None:
        return [sample.sampled_at]
    start, end = state.previous.sampled_at, sample.answered_at
    step = history.get_clock_step([sample.site], start, end)
    if sample.sampled_at - start > LONG_VALIDITY_SECONDS + step:
        return [sample.sampled_at]
    has_restarted = any(
        sample.site in fault.restarted_sites and fault.measure_overlap(start, end)
        for fault in history.faults
    )
    if has_restarted or end - start + step > VALID_FOR_SECONDS - _EXPIRY_TOLERANCE_SECONDS:
        return [state.pickup_started_at, sample.sampled_at]
    return [state.pickup_started_at]


_MODELS: dict[str, _Model] = {
    "pickup": _step_pickup,
    "previous": _step_previous,
    "hysteresis": _step_hysteresis,
    "shadow": _step_once,
    "hold_off": _step_once,
}


def _step_or_skip(
    transitions: _Transitions, state: _State, sample: Sample, has_skip_outcome: bool
) -> _Transitions:
    """A skipped firing leaves its episode unchanged, so the rule stays due."""
    for next_state, firings in transitions:
        yield next_state._replace(is_skipping=False), firings
        if firings and (has_skip_outcome or state.is_skipping):
            yield state._replace(previous=sample, is_skipping=True), []


def _list_skips(history: History) -> set[tuple[int, str, float]]:
    """Return the site, scheme and sample time of each outcome for a skipped firing."""
    return {
        (outcome.site, rule.removeprefix("audit_"), outcome.event_time)
        for outcome in history.list_outcomes()
        for rule in outcome.skipped_rules
    }


def _group_firings(history: History) -> defaultdict[tuple[int, str, int], list[int | None]]:
    """Map a site, scheme and sample number to the `old_sample` of each of its firings."""
    firings = defaultdict[tuple[int, str, int], list[int | None]](list)
    for outcome in history.list_outcomes():
        if outcome.firing and outcome.parent_id is None:
            firings[outcome.firing[:3]].append(outcome.firing.old_sample)
    return firings


def _list_interrupted_firings(history: History) -> dict[tuple[int, str, int], StreamedOutcome]:
    """Map each firing that left its rule due without a write to the outcome that says so."""
    interrupted: dict[tuple[int, str, int], StreamedOutcome] = {}
    written = set[tuple[int, str, int]]()
    for outcome in history.list_outcomes():
        if outcome.firing and (outcome.is_interrupted or outcome.is_transient_failure):
            interrupted[outcome.firing[:3]] = outcome
        elif (
            outcome.firing
            and outcome.procedure == "audit_act"
            and (outcome.status == "committed" or outcome.reason == "shadow")
        ):
            written.add(outcome.firing[:3])
    return {key: outcome for key, outcome in interrupted.items() if key not in written}


def check_firings(history: History) -> Iterator[Violation]:
    """Report the first sample of each sensor whose firings its model cannot produce."""
    firings = _group_firings(history)
    interrupted_firings = _list_interrupted_firings(history)
    skips = _list_skips(history)
    for site in history.list_complete_sites("outcomes"):
        samples = [sample for sample in history.samples if sample.site == site]
        for scheme, step_model in _MODELS.items():
            states = {_State()}
            for sample in samples:
                observed = firings[site, scheme, sample.number]
                has_skip = (site, scheme, sample.sampled_at) in skips
                allowed = [
                    step
                    for state in states
                    for step in _step_or_skip(
                        step_model(history, state, sample), state, sample, has_skip
                    )
                ]
                if not sample.is_accepted:
                    allowed += [(state, []) for state in states]
                states = {state for state, expected in allowed if expected == observed}
                if outcome := interrupted_firings.get((site, scheme, sample.number)):
                    states = {
                        state._replace(
                            is_interrupted=True,
                            must_resume=outcome.is_interrupted and outcome.parent_id is None,
                            interrupted_at=outcome.received_at,
                        )
                        for state in states
                    }
                if not states:
                    description = f"{sample} fired with {observed}; the model allows {allowed[:4]}"
                    yield Violation(f"rule.wrong_{scheme}_firing", description)
                    break


def check_actions(history: History) -> Iterator[Violation]:
    actions = {row[1]: row for row in history.get_final_rows("audit_action")}
    for row in actions.values():
        if row[2] == "shadow":
            yield Violation("rule.shadow_effect", str(row))
    for outcome in history.list_outcomes():
        is_committed = outcome.status == "committed"
        if outcome.firing and outcome.firing.scheme == "shadow" and is_committed:
            yield Violation("rule.shadow_effect", str(outcome))
        if outcome.procedure == "audit_act" and is_committed != (outcome.transaction_id in actions):
            yield Violation("P4.wrong_outcome", str(outcome))


def check_hold_offs(history: History) -> Iterator[Violation]:
    times = {(sample.site, sample.number): sample.sampled_at for sample in history.samples}
    event_times = defaultdict[int, list[float]](list)
    for site, _, scheme, number, _ in history.get_final_rows("audit_action"):
        if scheme == "hold_off":
            event_times[site - site % 2].append(times[site, number])
    for site, group_times in event_times.items():
        for earlier, later in pairwise(sorted(group_times)):
            if later - earlier < HOLD_OFF_SECONDS - _ROUNDING_SECONDS:
                description = f"events at {earlier} and {later} wrote; hold_off_site is {site}"
                yield Violation("rule.write_during_hold_off", description)
    for outcome in history.list_outcomes():
        if outcome.firing and outcome.reason == "held_off":
            site, _, number, _ = outcome.firing
            end = times[site, number]
            site -= site % 2
            # After a clock step a hold-off counts from its log entry, which is within the deadline.
            start = end - 2 * HOLD_OFF_SECONDS
            start -= history.get_clock_step([site, site + 1], start - HOLD_OFF_SECONDS, end + 1)
            if not any(start < time < end + HOLD_OFF_SECONDS for time in event_times[site]):
                yield Violation("rule.held_off_without_write", f"{outcome} at {end}")


def check_firing_order(history: History) -> Iterator[Violation]:
    """An action may overtake another only if its firing reports being unordered."""
    reported = {
        outcome.firing[:3]
        for outcome in history.list_outcomes()
        if outcome.firing and _UNORDERED_MESSAGE in outcome.message
    }
    sample_numbers = defaultdict[tuple[int, str], list[int]](list)
    actions = sorted(history.get_final_rows("audit_action"), key=itemgetter(4))
    for site, _, scheme, number, _ in actions:
        sample_numbers[site, scheme].append(number)
    complete_sites = history.list_complete_sites("outcomes")
    for (site, scheme), numbers in sample_numbers.items():
        for first, second in pairwise(numbers):
            description = f"{scheme} of site {site}: sample {first} committed before {second}"
            if first == second:
                yield Violation("P4.partial_or_repeated_child", description)
            elif (
                first > second and site in complete_sites and (site, scheme, first) not in reported
            ):
                yield Violation("rule.unordered_firings", description)


def _list_skipped_arming_samples(history: History) -> set[Sample]:
    """One outcome stands for the consecutive samples that skip the rule."""
    firings, skips = _group_firings(history), _list_skips(history)
    skipping_sites = set[int]()
    samples = set[Sample]()
    for sample in history.samples:
        if (sample.site, "arming", sample.sampled_at) in skips:
            skipping_sites.add(sample.site)
        elif firings[sample.site, "arming", sample.number] or (
            sample.is_accepted and sample.level != _HIGH_LEVEL
        ):
            skipping_sites.discard(sample.site)
        if sample.site in skipping_sites:
            samples.add(sample)
    return samples


def check_arming(history: History) -> Iterator[Violation]:
    firings = _group_firings(history)
    skipped_samples = _list_skipped_arming_samples(history)
    complete_sites = history.list_complete_sites("outcomes")
    high_samples = defaultdict[int, list[Sample]](list)
    for sample in history.samples:
        if sample.is_accepted and sample.level == _HIGH_LEVEL:
            high_samples[sample.site].append(sample)
    for window in history.arming_windows:
        for sample in high_samples[window.site]:
            if window.started_at < sample.sampled_at and sample.answered_at < window.ended_at:
                firing_count = len(firings[sample.site, "arming", sample.number])
                if firing_count and not window.is_armed:
                    yield Violation("rule.fired_while_disarmed", f"{sample} in {window}")
                elif (
                    firing_count != (window.is_armed and sample not in skipped_samples)
                    and sample.site in complete_sites
                ):
                    description = f"{sample} fired {firing_count} times in {window}"
                    yield Violation("rule.wrong_armed_firing", description)
    states = history.get_final_rows("firmdb_rules")
    if len({is_armed for _, is_armed in states}) > 1:
        yield Violation("rule.arming_diverged", f"(site, is_armed): {states}")

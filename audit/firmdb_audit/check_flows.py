"""Checks the windows, history, delayed steps and retries of flows.sql.

The models are written from docs/signals.md and docs/rules.md.
"""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import compress, pairwise, product
from operator import attrgetter
from statistics import fmean, linear_regression

from firmdb_audit.check_transactions import CLOCK_TOLERANCE_SECONDS
from firmdb_audit.history import (
    ALL_FEEDER_COUNT,
    SELECTED_FEEDER_COUNT,
    STEP_DELAY_SECONDS,
    STEP_PERIOD,
    VALID_FOR_SECONDS,
    WINDOW_PERIOD,
    WINDOW_SECONDS,
    FlowSample,
    History,
    Row,
    StreamedOutcome,
    Violation,
)

# Less than the resolution of a timestamp, and more than the error of its conversion to seconds.
_ROUNDING_SECONDS = 5e-7
_VALUE_TOLERANCE = 1e-6
_MIN_SLOPE_SPAN_SECONDS = 0.4 * WINDOW_SECONDS
# A window with more unconfirmed samples has too many possible contents, and is not checked.
_MAX_UNCONFIRMED_COUNT = 8
# One outcome stands for the consecutive firings that overload skips.
_MAX_SKIP_SECONDS = 1
_LAST_STEP_DEPTH = len(STEP_DELAY_SECONDS)


def _group_samples(history: History) -> defaultdict[int, list[FlowSample]]:
    """A sample's number is its index in the list of its site."""
    samples = defaultdict[int, list[FlowSample]](list)
    for sample in history.flow_samples:
        samples[sample.site].append(sample)
    return samples


def _group_outcomes(
    history: History, procedure: str, argument_count: int
) -> defaultdict[Row, list[StreamedOutcome]]:
    """Group the transactions of `procedure` by their first `argument_count` arguments."""
    outcomes = defaultdict[Row, list[StreamedOutcome]](list)
    for outcome in history.list_outcomes():
        if outcome.procedure == procedure and outcome.arguments and not outcome.is_abandonment:
            outcomes[outcome.arguments[:argument_count]].append(outcome)
    return outcomes


def _list_skip_times(history: History, rule: str) -> defaultdict[int, list[float]]:
    times = defaultdict[int, list[float]](list)
    for outcome in history.list_outcomes():
        if rule in outcome.skipped_rules:
            times[outcome.site].append(outcome.event_time)
    return times


def _may_be_skipped(sample: FlowSample, skip_times: dict[int, list[float]]) -> bool:
    ages = (sample.sampled_at - time for time in skip_times[sample.site])
    return any(-_ROUNDING_SECONDS < age < _MAX_SKIP_SECONDS for age in ages)


def _list_window_contents(samples: list[FlowSample], number: int) -> list[list[FlowSample]]:
    """Return the possible stored samples, from one at or before the window's start to `number`."""
    start = samples[number].sampled_at - WINDOW_SECONDS + _ROUNDING_SECONDS
    first_index = max(0, bisect_right(samples, start, key=attrgetter("sampled_at")) - 1)
    while first_index > 0 and not samples[first_index].is_accepted:
        first_index -= 1
    earlier = samples[first_index:number]
    if sum(not sample.is_accepted for sample in earlier) > _MAX_UNCONFIRMED_COUNT:
        return []
    masks = product(*((True,) if sample.is_accepted else (True, False) for sample in earlier))
    return [[*compress(earlier, mask), samples[number]] for mask in masks]


def _compute_windows(stored: list[FlowSample]) -> list[Row | None]:
    """Return the allowed arguments of audit_report_window. None stands for an unknown window."""
    # Whole microseconds before the last sample.
    times = [round(sample.sampled_at - stored[-1].sampled_at, 6) for sample in stored]
    first_index = bisect_right(times, -WINDOW_SECONDS)
    gaps = [later - earlier for earlier, later in pairwise(times)]
    if first_index == 0 or max(gaps[first_index:], default=math.inf) > VALID_FOR_SECONDS:
        return [None]
    values = [sample.value for sample in stored[first_index:]]
    integral = sum(
        sample.value * (max(end, -WINDOW_SECONDS) - max(start, -WINDOW_SECONDS))
        for sample, (start, end) in zip(stored, pairwise(times), strict=False)
    )
    slope = linear_regression(times[first_index:], values).slope
    excess_span = -times[first_index] - _MIN_SLOPE_SPAN_SECONDS
    slopes = [slope] * (excess_span > -_ROUNDING_SECONDS) + [None] * (
        excess_span < _ROUNDING_SECONDS
    )
    windows: list[Row | None] = [
        (fmean(values), min(values), max(values), each, integral) for each in slopes
    ]
    # The manual does not say whether a gap that only ends within the window counts.
    return [*windows, None] if gaps[first_index - 1] > VALID_FOR_SECONDS else windows


def _is_close(expected: Row, actual: Row) -> bool:
    return all(
        model is value
        if model is None or value is None
        else math.isclose(model, value, rel_tol=_VALUE_TOLERANCE, abs_tol=_VALUE_TOLERANCE)
        for model, value in zip(expected, actual, strict=True)
    )


def check_windows(history: History) -> Iterator[Violation]:
    firings = _group_outcomes(history, "audit_report_window", 2)
    skip_times = _list_skip_times(history, "audit_window")
    recovery_time = history.get_recovery_time()
    complete_sites = history.list_complete_sites("outcomes")
    for site, samples in _group_samples(history).items():
        for sample in samples[::WINDOW_PERIOD]:
            contents = _list_window_contents(samples, sample.number)
            allowed = [windows for stored in contents for windows in _compute_windows(stored)]
            positive = [windows for windows in allowed if windows and windows[0] > 0]
            outcomes = firings[site, sample.number]
            description = f"{sample} fired {outcomes}; the model allows {allowed[:3]}"
            start = sample.sampled_at - WINDOW_SECONDS - VALID_FOR_SECONDS
            if len(outcomes) > 1:
                yield Violation("P4.wrong_firing_count", description)
            elif start < recovery_time:
                continue
            elif history.get_clock_step([site], start, sample.answered_at):
                continue  # The window then has the samples' ages, which differ from their times.
            elif outcomes and allowed:
                if not any(_is_close(windows, outcomes[0].arguments[2:]) for windows in positive):
                    yield Violation("window.wrong_value", description)
            elif (
                sample.is_accepted
                and site in complete_sites
                and len(allowed) == len(positive) > 0
                and not _may_be_skipped(sample, skip_times)
            ):
                yield Violation("window.missing_firing", description)


def check_history_reads(history: History) -> Iterator[Violation]:
    """A query has every accepted sample of its range up to the latest one, which was fresh."""
    samples_by_site = _group_samples(history)
    recovery_time = history.get_recovery_time()
    for operation in history.list_committed():
        if operation.history_range is None:
            continue
        site, start, end = operation.history_range
        rows = operation.result_rows or []
        samples = samples_by_site[int(site)]
        in_range = [sample for sample in samples if start < sample.sampled_at <= end]
        returned_rows = set(rows)
        returned = [each for each in in_range if (each.number, each.value) in returned_rows]
        fresh_after = operation.started_at - VALID_FOR_SECONDS - CLOCK_TOLERANCE_SECONDS
        complete_until = max([fresh_after, *(sample.sampled_at for sample in returned)])
        required = {each for each in in_range if recovery_time < each.sampled_at <= complete_until}
        if rows != [(sample.number, sample.value) for sample in returned]:
            yield Violation("history.wrong_rows", str(operation))
        elif missing := [each for each in required.difference(returned) if each.is_accepted]:
            description = f"{len(missing)} samples, from {min(missing)}: {operation}"
            yield Violation("history.omitted_sample", description)


def _check_step_times(history: History) -> Iterator[Violation]:
    samples = _group_samples(history)
    for (site, number, depth), outcomes in _group_outcomes(history, "audit_run_step", 3).items():
        sampled_at = samples[site][number].sampled_at
        delays = STEP_DELAY_SECONDS[-1:] if number % STEP_PERIOD else STEP_DELAY_SECONDS[:depth]
        due_at = sampled_at + sum(delays)
        for outcome in (outcome for outcome in outcomes if outcome.status == "committed"):
            # A step that is handed over keeps the time that it had left by its sender's clock.
            if history.get_clock_step(list(samples), sampled_at, outcome.received_at):
                continue
            if abs(outcome.event_time - due_at) > 2 * _ROUNDING_SECONDS:
                yield Violation("step.wrong_event_time", f"expected {due_at}: {outcome}")
            if outcome.received_at < due_at - CLOCK_TOLERANCE_SECONDS:
                yield Violation("step.early", f"due at {due_at}: {outcome}")


def check_steps(history: History) -> Iterator[Violation]:
    """A step runs at most once and only after its parent's commit, and has an outcome."""
    rows = history.get_final_rows("audit_step")
    write_counts = Counter(row[2:5] for row in rows)
    written_ids = {row[1] for row in rows}
    recovery_time = history.get_recovery_time()
    early_samples = {each[:2] for each in history.flow_samples if each.sampled_at < recovery_time}
    due_steps = {(site, number, depth + 1) for site, number, depth in write_counts}
    for step, count in write_counts.items():
        if count > 1:
            yield Violation("step.repeated", f"(site, number, depth) {step} wrote {count} times")
        has_parent = step[2] > 0 and step[1] % STEP_PERIOD == 0
        if has_parent and step not in due_steps and step[:2] not in early_samples:
            yield Violation("P4.child_without_parent", f"step (site, number, depth) {step}")
    outcomes = _group_outcomes(history, "audit_run_step", 3)
    for outcome in (outcome for group in outcomes.values() for outcome in group):
        is_written = outcome.transaction_id in written_ids
        may_be_lost = outcome.arguments[:2] in early_samples and not is_written
        if (outcome.status == "committed") != is_written and not may_be_lost:
            yield Violation("P4.wrong_outcome", str(outcome))
    yield from _check_step_times(history)
    skip_times = _list_skip_times(history, "audit_delayed_action")
    due_steps.update(
        (sample.site, sample.number, _LAST_STEP_DEPTH)
        for sample in history.flow_samples
        if sample.is_accepted
        and sample.number % STEP_PERIOD == 1
        and not _may_be_skipped(sample, skip_times)
    )
    if not any(stream.missed_count for stream in history.streams if stream.kind == "outcomes"):
        for step in sorted(due_steps):
            if step[2] <= _LAST_STEP_DEPTH and not outcomes[step] and step[:2] not in early_samples:
                yield Violation("step.missing_outcome", f"(site, number, depth) {step}")


def _list_early_episodes(history: History) -> set[tuple[int, int]]:
    """Return the site and number of each episode that a recovery may have interrupted."""
    recovery_time = history.get_recovery_time()
    samples = (sample for sample in history.flow_samples if sample.sampled_at < recovery_time)
    return {(sample.site, sample.episode) for sample in samples}


def check_episode_firings(history: History) -> Iterator[Violation]:
    """No earlier episode, whatever became of its keys, keeps a later one from firing."""
    firings = _group_outcomes(history, "audit_select_feeders", 2)
    skip_times = _list_skip_times(history, "audit_shedding")
    complete_sites = history.list_complete_sites("outcomes")
    episodes = {
        (sample.site, sample.episode)
        for sample in history.flow_samples
        if sample.is_accepted and sample.episode and not _may_be_skipped(sample, skip_times)
    }
    for episode in sorted(episodes - _list_early_episodes(history)):
        if episode[0] in complete_sites and not firings[episode]:
            yield Violation("retry.missing_firing", f"(site, episode) {episode}")


def _list_key_sets(
    history: History, samples: list[FlowSample], fired_numbers: list[int], first_write_number: int
) -> list[set[int]]:
    """Return the feeders of the first write's firing, and of earlier ones with an unknown key.

    No client sees that state. It needs a fault, or a result that is overdue.
    """
    end = samples[first_write_number].sampled_at
    starts = {number: samples[number].sampled_at for number in fired_numbers}
    numbers = [first_write_number] + [
        number
        for number, start in starts.items()
        if number < first_write_number
        and (
            end - start > VALID_FOR_SECONDS - CLOCK_TOLERANCE_SECONDS
            or any(
                fault.measure_overlap(start - VALID_FOR_SECONDS, end) for fault in history.faults
            )
        )
    ]
    ranks = range(SELECTED_FEEDER_COUNT)
    return [{(number + rank) % ALL_FEEDER_COUNT for rank in ranks} for number in numbers]


def check_retries(history: History) -> Iterator[Violation]:
    """One firing fixes an episode's keys. Each writes once, or is reported as abandoned."""
    episodes = defaultdict[Row, list[tuple[int, int]]](list)
    for _, _, site, episode, feeder, number in history.get_final_rows("audit_shedding"):
        episodes[site, episode].append((number, feeder))
    report_counts = Counter(
        (outcome.site, outcome.arguments[0])
        for outcome in history.list_outcomes()
        if outcome.is_abandonment and outcome.procedure == "audit_shed"
    )
    samples = _group_samples(history)
    firings = _group_outcomes(history, "audit_select_feeders", 2)
    last_episodes = {each.site: each.episode for each in history.flow_samples if each.episode}
    complete_sites = history.list_complete_sites("outcomes")
    for site, episode in sorted(episodes.keys() - _list_early_episodes(history)):
        writes = sorted(episodes[site, episode])
        written = Counter(feeder for _, feeder in writes)
        feeders = range(ALL_FEEDER_COUNT)
        reported = Counter({each: report_counts[site, f"{episode}/{each}"] for each in feeders})
        description = (
            f"episode {episode} of site {site} wrote (number, feeder) {writes}, "
            f"and reported {list(reported.elements())}"
        )
        if max(written.values()) > 1:
            yield Violation("retry.repeated_key", description)
        elif max((written + reported).values()) > 1:
            yield Violation("retry.wrong_abandonment", description)
        if site in complete_sites:
            fired_numbers = [outcome.arguments[2] for outcome in firings[site, episode]]
        else:
            # The stream's gap can contain the firing of any sample.
            fired_numbers = [each.number for each in samples[site] if each.episode == episode]
        key_sets = _list_key_sets(history, samples[site], fired_numbers, writes[0][0])
        key_sets = [keys for keys in key_sets if keys.issuperset(written)]
        # The feed can stop before its last episode ends.
        has_ended = site in complete_sites and episode < last_episodes[site]
        if not key_sets:
            yield Violation("retry.key_not_fixed", description)
        elif has_ended and not any(keys.issubset(written + reported) for keys in key_sets):
            yield Violation("retry.unreported_failure", description)

"""Checks P4. schema.sql defines the roles that the transactions of one episode have."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from firmdb_audit.history import (
    VALID_FOR_SECONDS,
    Burst,
    History,
    Interval,
    Row,
    Silence,
    StreamedOutcome,
    Violation,
)

_CHILD_ROLES = ["contingency", "failing", "fallback", "primary", "remote"]
_RECEIPTS_PER_COMMIT = 2
# Replicas and clients learn of a correction from their next clock samples.
_CLOCK_ADOPTION_SECONDS = 0.2


def _list_receipts(history: History) -> list[Row]:
    return history.get_final_rows("audit_receipt") + history.get_final_rows("audit_log")


def check_rule_effects(history: History) -> Iterator[Violation]:
    episodes = defaultdict[str, Counter[str]](Counter)
    for _, _, token in _list_receipts(history):
        episode, _, role = token.partition(":")
        if role:
            episodes[episode][role] += 1
    for episode, roles in episodes.items():
        description = f"episode {episode} has the receipts {dict(roles)}"
        if set(roles.values()) != {_RECEIPTS_PER_COMMIT}:
            yield Violation("P4.partial_or_repeated_child", description)
        if "parent" not in roles:
            yield Violation("P4.child_without_parent", description)
        elif "deferred" not in roles:
            yield Violation("P4.parent_without_deferred_child", description)
        if "primary" in roles and "contingency" in roles:
            yield Violation("P4.contingency_with_primary", description)
        if "failing" in roles:
            yield Violation("P3.guard_broken", description)


def _may_expire_event(fault: Interval, burst: Burst) -> bool:
    """Whether the event was among the ignored rows, and expired by the clocks that `fault` stepped.

    A sample that was sent after the correction and accepted shows that the correction is adopted.
    The site handles the rows in order, so a step expires one contiguous range of them.
    """
    includes_step = burst.started_at < fault.clock_stepped_at + _CLOCK_ADOPTION_SECONDS
    includes_correction = burst.ended_at > fault.clock_corrected_at
    return (
        fault.clock_step > VALID_FOR_SECONDS
        and burst.site in fault.isolated_sites
        and burst.ended_at > fault.clock_stepped_at
        and burst.previous_sample_at < fault.clock_corrected_at
        and burst.started_at < fault.clock_corrected_at + _CLOCK_ADOPTION_SECONDS
        and (
            burst.event_index < burst.ignored_count
            or burst.event_index >= burst.accepted_count
            or (includes_step and includes_correction)
        )
    )


def check_rule_outcomes(history: History) -> Iterator[Violation]:
    outcomes = [outcome for outcome in history.list_outcomes() if outcome.token]
    receipt_ids = {row[1] for row in _list_receipts(history)}
    child_roles = defaultdict[str | None, list[str]](list)
    for outcome in sorted(outcomes, key=lambda outcome: outcome.lacks_handoff):
        role = outcome.token.partition(":")[2]
        if not outcome.lacks_handoff or role not in child_roles[outcome.parent_id]:
            child_roles[outcome.parent_id].append(role)
        has_receipt = f"{outcome.transaction_id} {outcome.token}" in receipt_ids
        # A parent that repeats under until_committed commits without its writes.
        may_lack_receipt = outcome.status != "committed" or outcome.parent_id is None
        if (outcome.status != "committed") if has_receipt else not may_lack_receipt:
            yield Violation("P4.wrong_outcome", str(outcome))
    if any(stream.missed_count for stream in history.streams if stream.kind == "outcomes"):
        return
    firing_counts = Counter[str]()
    latest_outcomes: dict[str, StreamedOutcome] = {}
    for outcome in outcomes:
        # Only the next firing replaces one that a restart has interrupted, or that stays due.
        previous = latest_outcomes.get(outcome.token)
        firing_counts[outcome.token] += previous is None or not (
            previous.is_interrupted or previous.is_transient_failure
        )
        latest_outcomes[outcome.token] = outcome
    once_tokens = {f"{episode}:parent" for episode in history.acknowledged_episodes}
    expired_tokens = {
        f"{burst.episode}:parent"
        for burst in history.ignored_bursts
        if any(_may_expire_event(fault, burst) for fault in history.faults)
    }
    for token in once_tokens:
        if firing_counts[token] not in ((0, 1) if token in expired_tokens else (1,)):
            yield Violation("P4.wrong_firing_count", f"{token} fired {firing_counts[token]} times")
    for outcome in outcomes:
        roles = sorted(child_roles[outcome.transaction_id])
        if outcome.token in once_tokens and outcome.status == "committed" and roles != _CHILD_ROLES:
            yield Violation("P4.missing_outcome", f"{outcome} has outcomes for {roles}")


def check_expiry_rules(history: History) -> Iterator[Violation]:
    """In one silence, a `once` rule fires once, and an `until_committed` rule writes once."""
    if "audit_silence" not in history.final_rows:
        return
    streams = history.streams + history.replayed_streams
    firings = {
        record.transaction_id: (record.silence, record.is_transient_failure)
        for stream in streams
        for record in stream.records
        if isinstance(record, StreamedOutcome) and record.silence
    }
    # A transient failure leaves the rule due, so it counts only if no firing follows.
    final_firings = [silence for silence, stays_due in firings.values() if not stays_due]
    final_firings += {silence for silence, _ in firings.values()}.difference(final_firings)
    writes = [
        Silence(site, sensor, sampled_at.timestamp())
        for site, _, sensor, sampled_at in history.get_final_rows("audit_silence")
    ]
    complete_sites = history.list_complete_sites("outcomes")
    for rule, silences, required_silences in (
        (
            "audit_expiry_once",
            final_firings,
            [silence for silence in history.final_silences if silence.site in complete_sites],
        ),
        ("audit_expiry_write", writes, history.final_silences),
    ):
        for silence, count in Counter(silences).items():
            if count > 1:
                yield Violation("rule.repeated_expiry", f"{rule} acted {count} times in {silence}")
        for required in required_silences:
            # The site may have stored a later sample without a confirmation.
            if not any(silence[:2] == required[:2] and silence >= required for silence in silences):
                yield Violation("rule.missing_expiry", f"{rule} did not act in {required}")

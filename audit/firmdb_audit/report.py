"""Runs every check on a history and prints the result."""

from collections import Counter
from dataclasses import replace
from statistics import median

from firmdb_audit import (
    check_features,
    check_flows,
    check_meters,
    check_recovery,
    check_restarts,
    check_rules,
    check_schemes,
    check_streams,
    check_timing,
    check_transactions,
)
from firmdb_audit.history import History, Violation

_LONG_STALL_MS = 10
_SAFETY_CHECKS = (
    check_transactions.check_atomicity,
    check_transactions.check_serializability,
    check_transactions.check_balances,
    check_transactions.check_commit_times,
    check_meters.check_meter_writes,
    check_meters.check_meter_reads,
    check_meters.check_meter_errors,
    check_meters.check_meter_rules,
    check_flows.check_windows,
    check_flows.check_history_reads,
    check_flows.check_steps,
    check_flows.check_episode_firings,
    check_flows.check_retries,
    check_recovery.check_recoveries,
    check_rules.check_rule_effects,
    check_rules.check_rule_outcomes,
    check_rules.check_expiry_rules,
    check_restarts.check_interruptions,
    check_schemes.check_firings,
    check_schemes.check_actions,
    check_schemes.check_hold_offs,
    check_schemes.check_firing_order,
    check_schemes.check_arming,
    check_features.check_skipped_sites,
    check_features.check_altered_tables,
    check_features.check_changed_columns,
    check_features.check_event_log,
    check_features.check_cursors,
    check_features.check_cursor_delivery,
    check_streams.check_sequences,
    check_streams.check_outcome_stream,
    check_streams.check_change_stream,
)
_TIMING_CHECKS = (
    check_timing.check_answer_times,
    check_timing.check_lock_times,
    check_timing.check_shedding_order,
    check_timing.check_interruptions,
    check_timing.check_clock_recovery,
    check_timing.check_storm_load,
)


def find_violations(history: History) -> list[Violation]:
    violations = [violation for check in _SAFETY_CHECKS for violation in check(history)]
    violations += [Violation("node.crash", failure) for failure in history.failures]
    violations += [
        Violation("P2.lock_never_released", str(row))
        for row in history.get_final_rows("firmdb_locks")
    ]
    violations += [
        Violation("audit.invalid_request", str(operation))
        for operation in history.operations
        if operation.reason == "invalid_request"
        # The build that --upgrade-to starts from may lack is_reachable().
        and (
            operation.started_at > history.upgraded_at
            or operation.kind != "read_reachable_balances"
        )
    ]
    if not any(operation.appended_ids for operation in history.list_committed()):
        violations.append(Violation("audit.no_progress", "no list update committed"))
    return violations


def find_timing_findings(history: History) -> list[check_timing.TimingFinding]:
    start = history.upgraded_at
    history = replace(
        history,
        operations=[operation for operation in history.operations if operation.started_at > start],
        overdue_locks=[lock for lock in history.overdue_locks if lock.seen_at > start],
        storm_seconds=[second for second in history.storm_seconds if second.ended_at > start],
    )
    return [finding for check in _TIMING_CHECKS for finding in check(history)]


def _list_feature_results(history: History) -> list[tuple[str, str]]:
    rows = [
        (f"rule {outcome.firing.scheme}", outcome.reason.replace("none", outcome.status))
        for outcome in history.list_outcomes()
        if outcome.firing
    ]
    rows += [
        ("signal samples", "accepted" if sample.is_accepted else "unconfirmed")
        for sample in history.samples
    ]
    rows += [
        ("arming windows", "armed" if window.is_armed else "disarmed")
        for window in history.arming_windows
    ]
    rows += [
        ("cursor sessions", "acknowledged" if session.is_confirmed else "unacknowledged")
        for session in history.cursor_sessions
    ]
    rows += [("skipping queries", read.status) for read in history.operations if read.skipped_sites]
    rows += [("added column updates", column.update_status) for column in history.added_columns]
    rows += [(read.kind, read.reason or read.status) for read in history.shortened_reads]
    rows += [
        ("skipped rules", rule) for each in history.list_outcomes() for rule in each.skipped_rules
    ]
    rows += [("ignored bursts", "seen") for _ in history.ignored_bursts]
    rows += [
        ("restart reports", each.status) for each in history.list_outcomes() if each.is_interrupted
    ]
    rows += [("rule expiry_once", each.status) for each in history.list_outcomes() if each.silence]
    rows += [("rule expiry_write", "committed") for _ in history.get_final_rows("audit_silence")]
    return rows + [("event log", row[2]) for row in history.get_final_rows("firmdb_events")]


def _list_flow_results(history: History) -> list[tuple[str, str]]:
    rows = [
        ("flow samples", "accepted" if sample.is_accepted else "unconfirmed")
        for sample in history.flow_samples
    ]
    return rows + [
        (outcome.procedure, outcome.reason.replace("none", outcome.status))
        for outcome in history.list_outcomes()
        if outcome.arguments
    ]


def _print_coverage(history: History) -> None:
    rows = [
        (
            each.kind,
            each.reason or each.status if each.status in ("aborted", "refused") else each.status,
        )
        for each in history.list_all_operations()
    ]
    rows += [
        ("late results", operation.resolution or "unresolved")
        for operation in history.operations
        if operation.reason == "result_unavailable"
    ]
    rows += [
        (f"recovery from {recovery.source}", line)
        for recovery in history.recoveries
        for line in ("done", *check_recovery.parse_report(recovery).values())
    ]
    rows += [
        ("get_outcome", operation.resolution)
        for operation in history.operations
        if operation.resolution
    ]
    rows += [
        (f"triggered {outcome.token.partition(':')[2]}", outcome.status)
        for outcome in history.list_outcomes()
        if outcome.token
    ]
    rows += _list_feature_results(history) + _list_flow_results(history)
    counts = sorted(Counter(rows).items())
    for kind in sorted({kind for kind, _ in rows}):
        cells = (f"{count} {status}" for (name, status), count in counts if name == kind)
        print(f"  {kind:<24}{', '.join(cells)}")
    record_count = sum(len(stream.records) for stream in history.streams)
    missed_count = sum(stream.missed_count for stream in history.streams)
    print(f"  {record_count} stream records, {missed_count} reported as missed")
    if action_rates := [second.committed_action_count for second in history.storm_seconds]:
        print(f"  the storm committed a median of {median(action_rates):.0f} actions/s")
    print(f"  overload commit shares: {check_timing.compute_overload_commit_shares(history)}")
    for name, stalls in (
        ("client CPUs", history.client_stalls),
        ("server CPUs", history.server_stalls),
        ("the disk", history.disk_stalls),
    ):
        durations_ms = [(stall.ended_at - stall.started_at) * 1e3 for stall in stalls]
        long_count = sum(duration >= _LONG_STALL_MS for duration in durations_ms)
        print(
            f"  {len(stalls)} stalls of {name}, {long_count} of {_LONG_STALL_MS} ms or more, "
            f"the longest {max(durations_ms, default=0):.0f} ms"
        )


def report_history(history: History, is_safety_only: bool) -> bool:
    """Print the findings. Return whether the run passed."""
    violations = find_violations(history)
    findings = [] if is_safety_only else find_timing_findings(history)
    for finding in findings:
        print(
            f"  TIMING {finding.kind}: "
            f"{finding.description}: excess {finding.excess_seconds * 1e3:.1f} ms, "
            f"CPU stall {finding.cpu_stall_seconds * 1e3:.1f} ms, "
            f"disk stall {finding.disk_stall_seconds * 1e3:.1f} ms"
        )
    for violation in violations:
        print(f"  VIOLATION {violation.kind}: {violation.description}")
    _print_coverage(history)
    has_passed = not violations and not findings
    timing = f"{len(findings)} timing findings"
    print(
        f"{'PASS' if has_passed else 'FAIL'}: {len(history.list_all_operations())} operations, "
        f"{len(history.faults)} faults, {len(violations)} safety violations, "
        f"{'timing not checked' if is_safety_only else timing}",
        flush=True,
    )
    return has_passed

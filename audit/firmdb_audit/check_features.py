"""Checks queries that skip sites, ALTER TABLE, the event log and cursors."""

import math
from bisect import bisect_right
from collections import Counter
from collections.abc import Iterator

from firmdb_audit.check_transactions import CLOCK_TOLERANCE_SECONDS
from firmdb_audit.history import (
    ADDED_COLUMN_DEFAULT,
    ADDED_COLUMN_VALUE,
    COUNTER_COLUMN_COUNT,
    EVENT_LOG_CRITICALITY,
    VALID_FOR_SECONDS,
    History,
    Row,
    StreamedChange,
    Violation,
)


def check_skipped_sites(history: History) -> Iterator[Violation]:
    """A query returns exactly the rows of the sites that it does not report as skipped."""
    keys = sorted(row[:2] for row in history.get_final_rows("audit_account"))
    for operation in history.list_committed():
        if operation.home_site in operation.skipped_sites:
            yield Violation("skip.home_skipped", str(operation))
        if operation.kind == "read_reachable_balances":
            expected = [key for key in keys if key[0] not in operation.skipped_sites]
            if sorted(row[:2] for row in operation.balances) != expected:
                yield Violation("skip.wrong_rows", str(operation))


def check_altered_tables(history: History) -> Iterator[Violation]:
    for column in history.added_columns:
        allowed_values: list[list[int]] = []
        if column.status != "committed" and column.update_status != "committed":
            allowed_values.append([])
        if column.status != "aborted" and column.update_status != "committed":
            allowed_values.append([ADDED_COLUMN_DEFAULT])
        if column.status != "aborted" and column.update_status in ("committed", "outcome_unknown"):
            allowed_values.append([ADDED_COLUMN_VALUE])
        if column.final_values not in allowed_values:
            yield Violation("alter.wrong_column_values", str(column))
    for operation in history.shortened_reads:
        age = operation.commit_sent_at - min(operation.sample_times)
        if operation.status == "committed" and age > VALID_FOR_SECONDS + CLOCK_TOLERANCE_SECONDS:
            yield Violation("alter.old_validity_used", str(operation))


def check_changed_columns(history: History) -> Iterator[Violation]:
    """A change has each column that its transaction knew, and never loses a value that was set."""
    columns = [column for column in history.added_columns if column.final_values]
    event_times = {
        outcome.transaction_id: outcome.event_time
        for outcome in history.list_outcomes()
        if outcome.firing
    }
    set_indexes: dict[Row, set[int]] = {}
    for change in history.list_changes():
        if change.table != "audit_counter":
            continue
        values = change.row[COUNTER_COLUMN_COUNT:]
        event_time = event_times.get(change.transaction_id, -math.inf)
        indexes = {index for index, value in enumerate(values) if value == ADDED_COLUMN_VALUE}
        is_column_missing = any(column.adopted_at < event_time for column in columns[len(values) :])
        if is_column_missing or not indexes >= set_indexes.get(change.row[:2], set()):
            yield Violation("alter.change_omits_column", str(change))
        set_indexes[change.row[:2]] = indexes


def check_event_log(history: History) -> Iterator[Violation]:
    """The event log, read after a restart of every node, agrees with the live outcome streams."""
    events = history.final_rows.get("firmdb_events")
    if events is None:
        return
    outcomes = {outcome.transaction_id: outcome for outcome in history.list_outcomes()}
    event_counts = Counter(row[1] for row in events)
    for outcome in outcomes.values():
        is_critical = outcome.criticality >= EVENT_LOG_CRITICALITY
        is_triggered = outcome.token or outcome.firing
        if is_triggered and is_critical and outcome.transaction_id not in event_counts:
            yield Violation("event.missing", str(outcome))
    complete_sites = history.list_complete_sites("outcomes")
    for site, transaction_id, status in events:
        streamed = outcomes.get(transaction_id)
        description = f"{transaction_id} is {status} at site {site}; the stream has {streamed}"
        if event_counts[transaction_id] > 1:
            yield Violation("event.repeated", description)
        if streamed.status != status if streamed else site in complete_sites:
            yield Violation("event.contradicts_stream", description)


def check_cursor_delivery(history: History) -> Iterator[Violation]:
    """Each change is delivered until it is acknowledged. This check uses no sequence number."""
    for stream in (stream for stream in history.streams if stream.kind == "changes"):
        sessions = [session for session in history.cursor_sessions if session.site == stream.site]
        processed = {identity for session in sessions for identity in session.processed_changes}
        if not processed or any(session.has_gap for session in sessions):
            continue
        changes = (record for record in stream.records if isinstance(record, StreamedChange))
        if skipped := [change for change in changes if change.get_identity() not in processed]:
            yield Violation("cursor.skipped_record", f"{len(skipped)} records, from {skipped[0]}")


def check_cursors(history: History) -> Iterator[Violation]:
    """A subscription gets every unacknowledged record of the stream, and no acknowledged one."""
    for stream in (stream for stream in history.streams if stream.kind == "changes"):
        if stream.site in history.sharded_sites:
            continue
        confirmed = attempted = -1
        for session in history.cursor_sessions:
            if session.site != stream.site:
                continue
            if received := session.sequences:
                description = f"{session} after acknowledging {confirmed} to {attempted}"
                start = bisect_right(stream.sequences, min(attempted, received[0]))
                end = bisect_right(stream.sequences, received[-1])
                if received[0] <= confirmed or received != sorted(set(received)):
                    yield Violation("cursor.moved_back", description)
                if not set(received).issuperset(stream.sequences[start:end]):
                    yield Violation("cursor.skipped_record", description)
            attempted = max(attempted, session.acknowledged_sequence)
            if session.is_confirmed:
                confirmed = max(confirmed, session.acknowledged_sequence)

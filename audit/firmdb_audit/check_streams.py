"""Checks that streams are complete, ordered, free of repeats and stable across a power loss."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import replace
from itertools import pairwise

from firmdb_audit.history import (
    ADDED_COLUMN_DEFAULT,
    COUNTER_COLUMN_COUNT,
    STREAMED_TABLES,
    History,
    Row,
    StreamedChange,
    StreamedOutcome,
    StreamLog,
    Violation,
)


def _pad_row(history: History, change: StreamedChange) -> Row:
    """Return the row as a subscriber with the final catalog must receive it."""
    if change.table != "audit_counter":
        return change.row
    added_count = sum(bool(column.final_values) for column in history.added_columns)
    missing_count = COUNTER_COLUMN_COUNT + added_count - len(change.row)
    return change.row + (ADDED_COLUMN_DEFAULT,) * missing_count


def _get_expected_replay(
    history: History, record: StreamedOutcome | StreamedChange
) -> StreamedOutcome | StreamedChange:
    if isinstance(record, StreamedOutcome):
        return record
    return replace(record, row=_pad_row(history, record))


def _check_merged_replay(
    history: History, stream: StreamLog, replay: StreamLog
) -> Iterator[Violation]:
    """The shards' records can be merged in another order, and a gap can be anywhere."""
    replayed_records = defaultdict[Row, list[StreamedOutcome | StreamedChange]](list)
    for record in replay.records:
        replayed_records[record.get_identity()].append(record)
    missing = []
    for record in stream.records:
        replayed = replayed_records[record.get_identity()]
        if not replayed:
            missing.append(record)
        elif _get_expected_replay(history, record) not in replayed:
            yield Violation("stream.changed_on_replay", f"{record} became {replayed}")
            return
    if len(missing) > replay.missed_count:
        yield Violation("stream.changed_on_replay", f"{len(missing)} are gone, from {missing[0]}")


def check_sequences(history: History) -> Iterator[Violation]:
    for stream in history.streams + history.replayed_streams:
        name = f"{stream.kind} of site {stream.site}"
        delivered_count = len(stream.sequences) + stream.missed_count
        if any(earlier >= later for earlier, later in pairwise(stream.sequences)):
            yield Violation("stream.out_of_order", name)
        elif not stream.is_filtered and max(stream.sequences, default=-1) >= delivered_count:
            yield Violation("stream.unreported_gap", name)
    for stream, replay in zip(history.streams, history.replayed_streams, strict=False):
        if stream.site in history.sharded_sites:
            yield from _check_merged_replay(history, stream, replay)
            continue
        replayed_records = dict(zip(replay.sequences, replay.records, strict=True))
        for sequence, record in zip(stream.sequences, stream.records, strict=True):
            replayed = replayed_records.get(sequence)
            if sequence >= replay.missed_count and replayed != _get_expected_replay(
                history, record
            ):
                yield Violation("stream.changed_on_replay", f"{record} became {replayed}")
                break


def check_outcome_stream(history: History) -> Iterator[Violation]:
    statuses: dict[str | None, str] = {}
    for outcome in history.list_outcomes():
        if outcome.transaction_id in statuses:
            yield Violation("stream.repeated_outcome", str(outcome))
        statuses[outcome.transaction_id] = outcome.status
    for operation in history.operations:
        answer = operation.resolution or operation.status
        reports = {answer, statuses.get(operation.transaction_id, answer)}
        if "committed" in reports and reports & {"aborted", "refused"}:
            yield Violation("stream.contradicts_answer", str(operation))


def check_change_stream(history: History) -> Iterator[Violation]:
    """Applying the changes in order gives the final tables."""
    changes = history.list_changes()
    counts = Counter(change.get_identity() for change in changes)
    for write, count in counts.items():
        if count > 1:
            yield Violation("stream.repeated_change", str(write))
    complete_sites = history.list_complete_sites("changes")
    for table in (*STREAMED_TABLES, "audit_counter", "audit_meter"):
        latest = {change.row[:2]: change for change in changes if change.table == table}
        rows = {_pad_row(history, change) for change in latest.values() if not change.is_delete}
        for row in rows.symmetric_difference(history.get_final_rows(table)):
            if row[0] in complete_sites:
                yield Violation("stream.differs_from_table", f"{table} {row}")

"""Checks each write and each returned value of meter_transactions.py against a model.

The change stream claims an order of each row's versions. A transaction's model must turn the
versions before it into those that it wrote. check_transactions.py searches that order for cycles.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise, zip_longest
from typing import NamedTuple, TypeAlias

from firmdb_audit.history import (
    HOT_METER_COUNT,
    History,
    Meter,
    Operation,
    Row,
    Violation,
    list_initial_meters,
)

_Key: TypeAlias = tuple[int, int]
_WIDE_KINDS = ("increment_stage", "assign_stage")
_THRESHOLDS = {"total": 0, "energy": 80}
# docs/transactions.md: other clients may not see a commit for this long.
_REAL_TIME_ORDER_SECONDS = 0.15
# Only wide updates write this row.
_COLD_KEY = (0, HOT_METER_COUNT)


class _Write(NamedTuple):
    before: Meter
    after: Meter


class _Effect(NamedTuple):
    """The expected versions, without the token, and the result. None: the result has no row."""

    meters: list[Meter]
    result: Row | None = None


def _increment_meter(amount: float, meter: Meter) -> _Effect:
    meter = meter._replace(total=meter.total + 1, energy=meter.energy + amount)
    return _Effect([meter], (meter.total, meter.energy))


def _increment_totals(amount: float, first: Meter, second: Meter) -> _Effect:
    totals = (first.total + int(amount), second.total - int(amount))
    return _Effect([first._replace(total=totals[0]), second._replace(total=totals[1])], totals)


def _transfer_energy(amount: float, first: Meter, second: Meter) -> _Effect:
    second = second._replace(energy=second.energy + amount)
    return _Effect([first._replace(energy=first.energy - amount), second], (second.energy,))


def _raise_levels(amount: float, first: Meter, second: Meter) -> _Effect:
    is_reset = first.level + second.level > 120
    first = first._replace(level=0 if first.level > 90 else first.level + int(amount))
    return _Effect([first, second._replace(level=0 if is_reset else second.level + 1)], (is_reset,))


def _swap_stages(_: float, first: Meter, second: Meter) -> _Effect:
    meters = [first._replace(stage=second.stage), second._replace(stage=first.stage)]
    return _Effect(meters, (first.stage, second.stage))


def _increment_stage(amount: float, *meters: Meter) -> _Effect:
    return _Effect([meter._replace(total=meter.total + int(amount), stage=0) for meter in meters])


def _assign_stage(amount: float, *meters: Meter) -> _Effect:
    return _Effect([meter._replace(level=int(amount), stage=0) for meter in meters])


def _store_sample(number: float, named: Meter, selected: Meter) -> _Effect:
    """A sensor's samples are ordered, so a later writer of a row cannot have read an older one."""
    sample = int(number)
    selected = selected._replace(id=sample % HOT_METER_COUNT, sample=max(sample, selected.sample))
    return _Effect([named._replace(total=named.total + sample), selected], (sample,))


_MODELS: dict[str, Callable[..., _Effect]] = {
    "increment_meter": _increment_meter,
    "increment_totals": _increment_totals,
    "transfer_energy": _transfer_energy,
    "raise_levels": _raise_levels,
    "swap_stages": _swap_stages,
    "increment_stage": _increment_stage,
    "assign_stage": _assign_stage,
    "store_sample": _store_sample,
}


def _list_versions(history: History) -> dict[_Key, list[Meter]]:
    """Return the versions since the last reset, or nothing if a stream has reported a gap."""
    versions = defaultdict[_Key, list[Meter]](list)
    if not any(stream.missed_count for stream in history.streams if stream.kind == "changes"):
        for change in history.list_changes():
            if change.table == "audit_meter" and change.is_delete:
                versions[change.row[0], change.row[1]].clear()
            elif change.table == "audit_meter":
                versions[change.row[0], change.row[1]].append(Meter._make(change.row))
    return dict(versions)


def _count_stage_rows(versions: dict[_Key, list[Meter]], first_id: int) -> int:
    meters = (meter for site in {key[0] for key in versions} for meter in list_initial_meters(site))
    return sum(meter.stage == 0 and meter.id >= first_id for meter in meters)


def _check_effect(operation: Operation, writes: list[_Write]) -> Iterator[Violation]:
    """`writes` has the rows of `operation.meter_keys` first, in that order."""
    amount = writes[-1].after.sample if operation.kind == "store_sample" else operation.amount
    effect = _MODELS[operation.kind](amount, *(write.before for write in writes))
    for write, expected in zip(writes, effect.meters, strict=True):
        if write.after != expected._replace(token=operation.token):
            yield Violation("P3.wrong_write", f"{write}, not {expected}, by {operation}")
            break
    if any(write.after.energy < 0 for write in writes):
        yield Violation("P3.guard_broken", f"{writes} by {operation}")
    if effect.result is not None and operation.result_rows is not None:
        if [row[: len(effect.result)] for row in operation.result_rows] != [effect.result]:
            yield Violation("P3.wrong_returned_value", f"expected {effect.result}: {operation}")
    elif effect.result is not None and "committed" in (operation.status, operation.resolution):
        yield Violation("P2.result_never_available", str(operation))


def check_meter_writes(history: History) -> Iterator[Violation]:
    if not (versions := _list_versions(history)):
        return
    writes_by_token = defaultdict[str, list[_Write]](list)
    for meters in versions.values():
        for before, after in pairwise(meters):
            writes_by_token[after.token].append(_Write(before, after))
    stage_row_count = _count_stage_rows(versions, 0)
    for operation in (each for each in history.operations if each.kind in _MODELS):
        writes = writes_by_token.pop(operation.token, [])
        status = operation.resolution or operation.status
        indexes = {key: index for index, key in enumerate(operation.meter_keys)}
        writes.sort(key=lambda write: indexes.get(write.after[:2], len(indexes)))
        keys = [write.after[:2] for write in writes]
        row_count = len(indexes) + (operation.kind == "store_sample")
        row_count = stage_row_count if operation.kind in _WIDE_KINDS else row_count
        if not writes:
            if status == "committed":
                yield Violation("P1.lost_commit", str(operation))
        elif status in ("aborted", "refused"):
            yield Violation("P1.aborted_write_visible", str(operation))
        elif {len(keys), len(set(keys))} != {row_count} or keys[: len(indexes)] != list(indexes):
            description = f"{len(keys)} writes from {keys[:3]}, not {row_count}, by {operation}"
            yield Violation("P1.partial_or_repeated_write", description)
        else:
            yield from _check_effect(operation, writes)
    for token, writes in writes_by_token.items():
        yield Violation("P1.partial_or_repeated_write", f"no client sent {token}: {writes[0]}")


def _could_overdraw(
    transfer: Operation, meters: list[Meter], operations: dict[str, Operation]
) -> bool:
    """Whether a version that was too low could be the latest one during `transfer`."""
    for meter, successor in zip_longest(meters, meters[1:]):
        if meter.energy >= transfer.amount:
            continue
        writer = operations.get(meter.token)
        overwriter = operations.get(successor.token) if successor else None
        is_overwritten = (
            overwriter is not None
            and overwriter.status == "committed"
            and overwriter.ended_at < transfer.started_at - _REAL_TIME_ORDER_SECONDS
        )
        if not is_overwritten and (writer is None or writer.started_at < transfer.ended_at):
            return True
    return False


def check_meter_errors(history: History) -> Iterator[Violation]:
    """The only error that the data can cause is that of a transfer that exceeds its source."""
    versions = _list_versions(history)
    operations = {each.token: each for each in history.operations if each.kind in _MODELS}
    for operation in operations.values():
        if operation.reason == "constraint_violation" and operation.kind == "transfer_energy":
            meters = versions.get(operation.meter_keys[0])
            if meters and not _could_overdraw(operation, meters, operations):
                yield Violation("P3.false_error", str(operation))
        elif operation.reason in ("constraint_violation", "data_error", "duplicate_key"):
            yield Violation("P3.false_error", str(operation))


def check_meter_rules(history: History) -> Iterator[Violation]:
    """A committed write fires a rule exactly if it crosses that rule's threshold."""
    if not history.has_meter_rules or not (versions := _list_versions(history)):
        return
    crossings = {
        (*after[:3], column)
        for key, meters in versions.items()
        for before, after in pairwise(meters if key[1] < HOT_METER_COUNT else ())
        for column, threshold in _THRESHOLDS.items()
        if getattr(before, column) < threshold <= getattr(after, column)
    }
    # The others are of the load during a recovery.
    tokens = {operation.token for operation in history.operations}
    outcomes = [
        outcome
        for outcome in history.list_outcomes()
        if outcome.procedure == "audit_report_crossing" and outcome.arguments[2] in tokens
    ]
    commit_counts = Counter(each.arguments for each in outcomes if each.status == "committed")
    for crossing, count in commit_counts.items():
        if count > (crossing in crossings):
            yield Violation("P4.wrong_firing_count", f"{crossing} committed {count} children")
    if not any(stream.missed_count for stream in history.streams):
        for crossing in crossings.difference(outcome.arguments for outcome in outcomes):
            yield Violation("P4.missing_outcome", f"{crossing} has no child")


def _list_read_versions(operation: Operation, versions: dict[_Key, list[Meter]]) -> list[Meter]:
    if operation.kind != "summarize_stage" or not versions:
        return operation.meter_reads
    initial = versions[_COLD_KEY][0]
    rows = operation.result_rows or []
    return [initial._replace(token=row[0], total=row[1], level=row[2]) for row in rows]


def check_meter_reads(history: History) -> Iterator[Violation]:
    if not (versions := _list_versions(history)):
        return
    known_meters = {meter for meters in versions.values() for meter in meters}
    hot_keys = sorted(key for key in versions if key[1] < HOT_METER_COUNT)
    cold_row_count = _count_stage_rows(versions, HOT_METER_COUNT)
    for operation in history.list_committed():
        meters = _list_read_versions(operation, versions)
        if not known_meters.issuperset(meters):
            yield Violation("P3.uncommitted_read", str(operation))
        if operation.kind == "read_meters" and sorted(meter[:2] for meter in meters) != hot_keys:
            yield Violation("P3.wrong_rows", str(operation))
        row_counts = [row[-1] for row in operation.result_rows or ()]
        if operation.kind == "summarize_stage" and row_counts != [cold_row_count]:
            yield Violation("P3.wrong_rows", str(operation))


def list_meter_dependencies(history: History) -> set[tuple[str, str]]:
    """Return pairs of tokens, of which the first must precede the second in the serial order."""
    versions = _list_versions(history)
    successors = {
        before: after.token for meters in versions.values() for before, after in pairwise(meters)
    }
    edges = {(meter.token, token) for meter, token in successors.items()}
    for operation in history.list_committed():
        for meter in _list_read_versions(operation, versions):
            edges.add((meter.token, operation.token))
            edges.add((operation.token, successors.get(meter, operation.token)))
    return edges

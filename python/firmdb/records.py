"""Values and results. The extension module constructs these classes by field position."""

from dataclasses import dataclass, field
from datetime import datetime, timedelta
from typing import Any, Literal, TypeAlias

Value: TypeAlias = bool | int | float | str | datetime | timedelta | None
# A list is an array. Its element type is open, because list is invariant.
Argument: TypeAlias = Value | list[Any]
Row: TypeAlias = tuple[Value, ...]
Status: TypeAlias = Literal["committed", "aborted", "refused", "outcome_unknown"]


@dataclass(slots=True)
class Result:
    """The rows of a query, or one row with a procedure's INOUT and OUT parameters.

    The transaction's queries with is_reachable() have read nothing at `skipped_sites`.
    After arm_rule() or disarm_rule(), those include the sites that have not confirmed the change.
    A commit's `last_known_readings` are those of the failed sensors that last_known() has used.
    """

    columns: list[str]
    rows: list[Row]
    affected_row_count: int
    transaction_id: str
    skipped_sites: tuple[int, ...] = ()
    last_known_readings: tuple["Reading", ...] = ()


@dataclass(slots=True)
class PublishResult:
    """Ignored rows were duplicate, reordered or expired. Unacknowledged rows may be stored.

    Each row outside `unconfirmed_indexes` was accepted or ignored, but that is empty for queued
    rows. The call did not wait for replies from `unreachable_sites`. `expired_count` is a part of
    `ignored_count`.
    """

    accepted_count: int
    ignored_count: int
    rejected_count: int
    unacknowledged_count: int
    unconfirmed_indexes: tuple[int, ...] = field(default=(), repr=False, compare=False)
    unreachable_sites: tuple[int, ...] = field(default=(), compare=False)
    expired_count: int = field(default=0, compare=False)


@dataclass(slots=True)
class Reading:
    """A sample that a transaction used, or that fired it."""

    table: str
    key: Row
    sampled_at: datetime
    expires_at: datetime
    is_last_known: bool = False
    """The sensor had failed, and last_known() has used its last value."""


@dataclass(slots=True)
class Outcome:
    """How a transaction ended. `sequence` is None unless the outcome comes from a stream.

    `result` is None unless the transaction has committed with a result that has columns.
    """

    sequence: int | None
    transaction_id: str
    status: Status
    reason: str
    message: str
    parent_id: str | None
    rule: str
    procedure: str
    arguments: Row
    criticality: int
    event_time: datetime
    deadline: datetime
    decided_at: datetime
    timestamp: int
    firing_reading: Reading | None
    readings: list[Reading]
    skipped_sites: tuple[int, ...] = ()
    result: Result | None = None
    _position: list[int] | None = field(default=None, repr=False, compare=False)


@dataclass(slots=True)
class Change:
    """One committed write. `row` is the row after it; for a delete, the row before it."""

    sequence: int
    transaction_id: str
    timestamp: int
    deadline: datetime
    table: str
    is_delete: bool
    row: Row
    _position: list[int] | None = field(default=None, repr=False, compare=False)

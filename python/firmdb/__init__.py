"""The FirmDB client. docs/python.md is its manual."""

from firmdb.client import Client
from firmdb.errors import (
    AbortedError,
    ConflictError,
    ConstraintError,
    DeadlineMissedError,
    Error,
    InvalidRequestError,
    OutcomeUnknownError,
    PermissionDeniedError,
    PublishError,
    RefusedError,
    ResultUnavailableError,
    SiteUnreachableError,
    StaleReadingError,
    StreamGapError,
    StreamSilenceError,
)
from firmdb.records import Change, Outcome, PublishResult, Reading, Result, Row, Status, Value
from firmdb.stream import Stream
from firmdb.transaction import Transaction

__all__ = [
    "AbortedError",
    "Change",
    "Client",
    "ConflictError",
    "ConstraintError",
    "DeadlineMissedError",
    "Error",
    "InvalidRequestError",
    "Outcome",
    "OutcomeUnknownError",
    "PermissionDeniedError",
    "PublishError",
    "PublishResult",
    "Reading",
    "RefusedError",
    "Result",
    "ResultUnavailableError",
    "Row",
    "SiteUnreachableError",
    "StaleReadingError",
    "Status",
    "Stream",
    "StreamGapError",
    "StreamSilenceError",
    "Transaction",
    "Value",
]

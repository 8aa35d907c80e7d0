"""The exceptions that FirmDB operations raise."""

from firmdb.records import PublishResult


class Error(Exception):
    """Base class. `position` is a 1-based byte offset into the SQL text, or 0."""

    def __init__(
        self, message: str, reason: str = "", transaction_id: str | None = None, position: int = 0
    ) -> None:
        super().__init__(f"{message} (transaction {transaction_id})" if transaction_id else message)
        self.reason = reason
        self.transaction_id = transaction_id
        self.position = position

    def __reduce__(self) -> tuple[object, ...]:
        """Unpickle without calling __init__, whose parameters differ among the subclasses."""
        return Exception.__new__, (type(self), *self.args), self.__dict__


class OutcomeUnknownError(Error):
    """The transaction may have committed. Client.get_outcome(transaction_id) resolves it."""


class ResultUnavailableError(Error):
    """It has committed, but its rows were late. Client.get_outcome(transaction_id) has them."""


class RefusedError(Error):
    """The transaction was not admitted, and wrote nothing."""


class AbortedError(Error):
    """The operation failed, and wrote nothing."""


class DeadlineMissedError(AbortedError):
    """The deadline or timeout passed."""


class StaleReadingError(AbortedError):
    """A reading was missing or had expired."""


class ConflictError(AbortedError):
    """Another transaction needed the same rows."""


class ConstraintError(AbortedError):
    """A CHECK, NOT NULL or primary key constraint does not hold."""


class InvalidRequestError(AbortedError):
    """The SQL, a name, an argument or the cluster file is invalid."""


class PermissionDeniedError(AbortedError):
    """The role lacks a privilege."""


class SiteUnreachableError(AbortedError):
    """A site that the operation needs does not answer."""


class PublishError(Error):
    """Some rows had expired, were rejected or have no reply. The others are unaffected."""

    def __init__(self, message: str, reason: str, result: PublishResult) -> None:
        super().__init__(f"{message}: {result}", reason)
        self.result = result


class StreamGapError(Error):
    """The site no longer retains some records. The stream continues after them."""

    def __init__(self, first_sequence: int, missed_count: int) -> None:
        super().__init__(f"missed {missed_count} records from sequence {first_sequence}")
        self.first_sequence = first_sequence
        self.missed_count = missed_count
        self._position: list[int] | None = None


class StreamSilenceError(Error):
    """The site's heartbeats have stopped. The stream continues when they resume."""

    def __init__(self) -> None:
        super().__init__("the stream's site is sending no heartbeats")


_REQUEST_ERRORS: dict[str, type[Error]] = {
    "invalid_request": InvalidRequestError,
    "permission_denied": PermissionDeniedError,
}
_ABORT_ERRORS: dict[str, type[Error]] = {
    "deadline_missed": DeadlineMissedError,
    "stale_reading": StaleReadingError,
    "conflict": ConflictError,
    "constraint_violation": ConstraintError,
    "duplicate_key": ConstraintError,
    "site_unreachable": SiteUnreachableError,
}


def create_error(
    message: str, status: str, reason: str, transaction_id: str | None, position: int
) -> Error:
    """Return the exception for `status` and `reason`. The extension module calls this."""
    error_class = _ABORT_ERRORS.get(reason, AbortedError)
    if status == "outcome_unknown":
        error_class = OutcomeUnknownError
    elif reason in _REQUEST_ERRORS:
        error_class = _REQUEST_ERRORS[reason]
    elif status == "refused":
        error_class = RefusedError
    return error_class(message, reason, transaction_id, position)

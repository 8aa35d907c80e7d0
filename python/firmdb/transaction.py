"""Interactive transactions."""

import contextlib
import copy
from collections.abc import Sequence
from typing import Self

from firmdb import _native
from firmdb.errors import Error, InvalidRequestError, OutcomeUnknownError
from firmdb.records import Argument, Result


class Transaction:
    """As a context manager, commits at the end of the block and rolls back on an exception."""

    def __init__(self, native: _native.Transaction) -> None:
        self._native: _native.Transaction | None = native
        # What a repeated commit() raises once the transaction has ended; None after a commit.
        self._failure: Error | None = None
        self.transaction_id = native.get_id()
        # Set by the commit: the sites that were skipped, or have not confirmed a rule's arming.
        self.skipped_sites: tuple[int, ...] = ()

    def execute_sql(self, statement: str, parameters: Sequence[Argument] = ()) -> Result:
        """Run one statement with parameters $1, $2, ... A firmdb.Error aborts the transaction."""
        if native := self._native:
            return native.execute_sql(statement, parameters)
        if isinstance(self._failure, OutcomeUnknownError):
            raise copy.copy(self._failure)
        raise InvalidRequestError("the transaction has ended", "invalid_request")

    def commit(self) -> None:
        """Return only if the transaction has committed. A repeated call has the same result."""
        # The native object repeats its decision, so it is kept if a signal handler raises.
        if native := self._native:
            try:
                self.skipped_sites = native.commit().skipped_sites
            except Error as error:
                self._failure = copy.copy(error)
                self._native = None
                raise
            self._native = None
        if self._failure:
            raise copy.copy(self._failure)

    def rollback(self) -> None:
        """Abort the transaction, unless commit() or rollback() has been called."""
        if native := self._native:
            native.rollback()
            with contextlib.suppress(Error):
                self.commit()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: object, *_: object) -> None:
        if exception_type is None and self._native is not None:
            self.commit()
        else:
            self.rollback()

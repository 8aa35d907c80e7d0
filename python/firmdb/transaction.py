"""Interactive transactions."""

from collections.abc import Sequence
from typing import Self

from firmdb import _native
from firmdb.errors import InvalidRequestError
from firmdb.records import Result, Value


class Transaction:
    """As a context manager, commits at the end of the block and rolls back on an exception."""

    def __init__(self, native: _native.Transaction) -> None:
        self._native: _native.Transaction | None = native
        self.transaction_id = native.get_id()

    def execute_sql(self, statement: str, parameters: Sequence[Value] = ()) -> Result:
        """Run one statement with parameters $1, $2, ... A firmdb.Error aborts the transaction."""
        return self._get_native().execute_sql(statement, parameters)

    def commit(self) -> None:
        """Return only if the transaction has committed."""
        native, self._native = self._get_native(), None
        native.commit()

    def rollback(self) -> None:
        """Abort the transaction, unless commit() or rollback() has been called."""
        native, self._native = self._native, None
        if native is not None:
            native.rollback()

    def _get_native(self) -> _native.Transaction:
        if self._native is None:
            raise InvalidRequestError(
                "the transaction has ended", "invalid_request", self.transaction_id
            )
        return self._native

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: object, *_: object) -> None:
        if exception_type is None and self._native is not None:
            self.commit()
        else:
            self.rollback()

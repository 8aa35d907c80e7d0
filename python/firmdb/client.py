"""The connection to a cluster."""

import multiprocessing.util
import os
import warnings
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Self

from firmdb import _native
from firmdb.errors import InvalidRequestError
from firmdb.records import Argument, Change, Outcome, PublishResult, Result, Row, Value
from firmdb.stream import Stream
from firmdb.transaction import Transaction

DEFAULT_TIMEOUT_SECONDS = 5.0


def _warn_of_ignored_rows(result: PublishResult | None) -> None:
    if result is not None and result.ignored_count > 0:
        message = (
            f"{result.ignored_count} queued rows were ignored: "
            "their sensors already had a sample of the same or a later time"
        )
        warnings.warn(message, RuntimeWarning, stacklevel=3)


def _flush_last_readings(native: _native.Client, process_id: int) -> None:
    if os.getpid() == process_id:
        _warn_of_ignored_rows(native.flush_readings())


class Client:
    """Thread-safe. Methods release the GIL while they wait. All timeouts are in seconds.

    A transaction's deadline is `timeout` after its start; `criticality` is 0 to 15. A `read_only`
    transaction aborts if it writes or triggers, and never raises OutcomeUnknownError. The shards of
    the home site coordinate transactions in turn, unless `home_shard` names one.
    """

    def __init__(
        self,
        cluster_file: str | os.PathLike[str],
        *,
        site: int = 0,
        role: str = "admin",
        request_timeout: float = 10.0,
    ) -> None:
        """Connect to the home `site` with the certificate of `role`."""
        self._home_site = site
        self._request_timeout = request_timeout
        self._native: _native.Client | None = _native.Client(
            os.fspath(cluster_file), site, role, request_timeout
        )
        self.site_count = self._native.get_site_count()
        # It also runs if the program drops the client or exits without close().
        self._flush_at_close = weakref.finalize(
            self, _flush_last_readings, self._native, os.getpid()
        )
        self._has_queued_readings = False

    def publish_readings(self, table: str, rows: Iterable[Sequence[Value]]) -> PublishResult:
        """Publish whole rows, each to the site in its site column, and wait for the replies.

        Raises PublishError. A feed of samples should use queue_readings(), which does not wait.
        """
        return self._get_native().publish_readings(table, rows)

    def queue_readings(self, table: str, rows: Iterable[Sequence[Value]]) -> None:
        """Publish whole rows without waiting for the replies.

        Raises PublishError for the rows of earlier calls, after `rows` have been queued.
        """
        if not self._has_queued_readings:
            self._has_queued_readings = True
            # A worker process ends by os._exit(), and so runs no weakref.finalize. Its start clears
            # the finalizers that were registered while it imported the main module.
            if multiprocessing.parent_process() is not None:
                multiprocessing.util.Finalize(self, self._flush_at_close, exitpriority=0)
        _warn_of_ignored_rows(self._get_native().queue_readings(table, rows))

    def flush_readings(self) -> PublishResult:
        """Wait for the queued rows, and count those that no earlier call has reported.

        Raises PublishError.
        """
        return self._get_native().flush_readings()

    def call_procedure(
        self,
        procedure: str,
        arguments: Sequence[Argument] = (),
        *,
        timeout: float = DEFAULT_TIMEOUT_SECONDS,
        criticality: int = 0,
        read_only: bool = False,
        home_shard: int | None = None,
    ) -> Result:
        """Run `procedure` as one transaction. Returns only if it has committed."""
        options = _native.TransactionOptions(timeout, criticality, read_only, home_shard)
        return self._get_native().call_procedure(procedure, arguments, options)

    def execute_sql(
        self,
        statement: str,
        parameters: Sequence[Argument] = (),
        *,
        timeout: float = DEFAULT_TIMEOUT_SECONDS,
        criticality: int = 0,
        read_only: bool = False,
        home_shard: int | None = None,
    ) -> Result:
        """Run one SELECT, INSERT, UPDATE, DELETE, CALL or DO with parameters $1, $2, ..."""
        options = _native.TransactionOptions(timeout, criticality, read_only, home_shard)
        return self._get_native().execute_sql(statement, parameters, options)

    def begin_transaction(
        self,
        *,
        timeout: float = DEFAULT_TIMEOUT_SECONDS,
        criticality: int = 0,
        read_only: bool = False,
        home_shard: int | None = None,
    ) -> Transaction:
        """Start an interactive transaction, for use in a `with` statement."""
        options = _native.TransactionOptions(timeout, criticality, read_only, home_shard)
        return Transaction(_native.Transaction(self._get_native(), options))

    def apply_definitions(self, script: str) -> None:
        """Apply a DDL script atomically. The server's warnings become RuntimeWarnings."""
        for warning in self._get_native().apply_definitions(script):
            warnings.warn(warning, RuntimeWarning, stacklevel=2)

    def get_outcome(self, transaction_id: str) -> Outcome:
        """Look up a recent transaction at its home site."""
        return self._get_native().get_outcome(transaction_id)

    def scan_table(self, table: str) -> Iterator[Row]:
        """Yield the rows of all sites as of one timestamp, without a bound on their number.

        The sites retain that snapshot until the iterator ends or is freed. The scan fails if a
        site's old versions exceed their memory budget.
        """
        scanner = _native.TableScanner(self._get_native(), table)
        while (rows := scanner.read_page()) is not None:
            yield from rows

    def follow_outcomes(
        self,
        site: int | None = None,
        start_sequence: int | None = None,
        *,
        cursor: str | None = None,
        raise_on_silence: bool = True,
    ) -> Stream[Outcome]:
        """Subscribe to a site's outcomes, by default the home site's from now on.

        With `cursor`, resume at the site's stored cursor; `start_sequence` positions a new one.
        """
        acknowledge = self._bind_cursor(site, cursor)
        reader = _native.OutcomeReader(self._get_native(), site, start_sequence, cursor or "", [])
        return Stream[Outcome](
            reader.peek_event, acknowledge, self._request_timeout, raise_on_silence
        )

    def follow_changes(
        self,
        site: int | None = None,
        start_sequence: int | None = None,
        *,
        cursor: str | None = None,
        tables: str | Iterable[str] | None = None,
        raise_on_silence: bool = True,
    ) -> Stream[Change]:
        """Subscribe to a site's committed writes, by default the home site's from now on.

        With `cursor`, resume at the site's stored cursor; `start_sequence` positions a new one.
        It delivers and retains the changes of `tables`, by default of all that the role may read.
        """
        acknowledge = self._bind_cursor(site, cursor)
        names = [tables] if isinstance(tables, str) else list(tables or ())
        if tables is not None and not names:
            raise InvalidRequestError("tables must not be empty", "invalid_request")
        reader = _native.ChangeReader(self._get_native(), site, start_sequence, cursor or "", names)
        return Stream[Change](
            reader.peek_event, acknowledge, self._request_timeout, raise_on_silence
        )

    def drop_cursor(self, cursor: str, site: int | None = None) -> None:
        """Delete a stored cursor, by default at the home site, if it exists."""
        self._get_native().drop_cursor(self._home_site if site is None else site, cursor)

    def close(self) -> None:
        """Flush the queued readings, which can raise PublishError, and disconnect.

        The connection lasts until this client's open transactions, streams and scans have ended.
        """
        self._native = None
        self._flush_at_close()

    def _bind_cursor(
        self, site: int | None, cursor: str | None
    ) -> Callable[[int, list[int] | None], None] | None:
        """Return a function that acknowledges a record of `cursor`, by its position if any."""
        if cursor is None:
            return None
        if not cursor:
            raise InvalidRequestError("cursor must not be empty", "invalid_request")
        cursor_site = self._home_site if site is None else site
        native, name = self._get_native(), cursor

        def acknowledge_record(sequence: int, position: list[int] | None) -> None:
            if position is None:
                native.acknowledge_cursor(cursor_site, name, sequence)
            else:
                native.acknowledge_position(cursor_site, name, position)

        return acknowledge_record

    def _get_native(self) -> _native.Client:
        if self._native is None:
            raise InvalidRequestError("the client is closed", "invalid_request")
        return self._native

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

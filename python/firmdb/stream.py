"""Iteration over a site's outcomes or changes."""

import math
import time
from collections.abc import Callable
from typing import Generic, Self, TypeVar

from firmdb.errors import Error, InvalidRequestError, StreamGapError, StreamSilenceError
from firmdb.records import Change, Outcome

Record = TypeVar("Record", Outcome, Change)

# Python runs signal handlers only between calls into the extension module.
_MAX_BLOCKING_SECONDS = 0.1


class Stream(Generic[Record]):
    """Yields each record once and in order, across leader changes.

    StreamGapError and StreamSilenceError leave the stream open; any other Error closes it.
    `start_sequence` is the sequence number at which the subscription started.
    """

    def __init__(
        self,
        peek_event: Callable[[int, float], Record | Error | int | None],
        acknowledge: Callable[[int, list[int] | None], None] | None,
        start_timeout: float,
        raise_on_silence: bool,
    ) -> None:
        self._peek_event: Callable[[int, float], Record | Error | int | None] | None = peek_event
        self._next_index = 0
        self._acknowledge = acknowledge
        self._raise_on_silence = raise_on_silence
        self.is_live = False
        self.start_sequence = self._wait_until_live(time.monotonic() + start_timeout)

    def read_record(self, timeout: float = math.inf) -> Record | None:
        """Return the next record, or None after `timeout` seconds or once the stream is closed."""
        end_time = time.monotonic() + timeout
        while True:
            index, event = self._wait_for_event(end_time)
            if event is None:
                return None
            # Invariant: no call lies between the increment of _next_index and the delivery of its
            # event, so neither a signal handler nor another thread runs there.
            if isinstance(event, Error):
                is_reported = self._handle_error(event)
                if index == self._next_index:
                    self._next_index = index + 1
                    if is_reported:
                        raise event
            elif isinstance(event, int):
                if index == self._next_index:
                    self._next_index, self.is_live = index + 1, True
            elif index == self._next_index:
                self._next_index = index + 1
                return event

    def acknowledge(self, processed: Record | StreamGapError) -> None:
        """Move the stream's cursor past a record or a gap, and wait until that is replicated."""
        if self._acknowledge is None:
            raise InvalidRequestError("the stream is closed or has no cursor", "invalid_request")
        position = processed._position
        if isinstance(processed, StreamGapError):
            self._acknowledge(processed.first_sequence + processed.missed_count - 1, position)
        elif processed.sequence is None:
            raise InvalidRequestError("the record is not from a stream", "invalid_request")
        else:
            self._acknowledge(processed.sequence, position)

    def close(self) -> None:
        """End the subscription, and the iteration in any thread."""
        self._peek_event = None
        self._acknowledge = None
        self.is_live = False

    def _wait_for_event(self, end_time: float) -> tuple[int, Record | Error | int | None]:
        """Return the next event and its index, and leave it in the stream."""
        timeout = 0.0
        while timeout >= 0 and (peek_event := self._peek_event):
            index = self._next_index
            if (event := peek_event(index, timeout)) is not None:
                return index, event
            timeout = min(end_time - time.monotonic(), _MAX_BLOCKING_SECONDS)
        return self._next_index, None

    def _wait_until_live(self, end_time: float) -> int:
        while True:
            index, event = self._wait_for_event(end_time)
            self._next_index = index + 1
            if isinstance(event, int):
                self.is_live = True
                return event
            if not isinstance(event, Error):
                raise StreamSilenceError
            if not isinstance(event, StreamSilenceError):
                raise event

    def _handle_error(self, error: Error) -> bool:
        """Return whether the caller of read_record() receives `error`."""
        if isinstance(error, StreamSilenceError):
            self.is_live = False
            return self._raise_on_silence
        if not isinstance(error, StreamGapError):
            self.close()
        return True

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Record:
        record = self.read_record()
        if record is None:
            raise StopIteration
        return record

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

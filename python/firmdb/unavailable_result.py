"""The result of a commit whose RETURNING values have not arrived."""

from typing import NoReturn

from firmdb.errors import ResultUnavailableError
from firmdb.records import Result, Row


class UnavailableResult(Result):
    """Reading `rows` raises ResultUnavailableError. The extension module constructs it."""

    __slots__ = ("_message",)

    def __init__(self, result: Result, message: str) -> None:
        self.columns = result.columns
        self.affected_row_count = result.affected_row_count
        self.transaction_id = result.transaction_id
        self.skipped_sites = result.skipped_sites
        self.last_known_readings = result.last_known_readings
        self._message = message

    @property
    def rows(self) -> list[Row]:
        raise ResultUnavailableError(self._message, "result_unavailable", self.transaction_id)

    @rows.setter
    def rows(self, _rows: list[Row]) -> NoReturn:
        raise AttributeError("the rows of an unavailable result cannot be set")

    def __repr__(self) -> str:
        return f"UnavailableResult(columns={self.columns}, transaction_id={self.transaction_id!r})"

    def __reduce__(self) -> tuple[object, ...]:
        fields = (self.affected_row_count, self.transaction_id, self.skipped_sites)
        result = Result(self.columns, [], *fields, self.last_known_readings)
        return UnavailableResult, (result, self._message)

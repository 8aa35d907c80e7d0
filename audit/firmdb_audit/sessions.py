"""One interface over the C++ client and the PostgreSQL gateway."""

import re
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple, Protocol, TypeAlias

import psycopg

import firmdb
from firmdb_audit.history import Operation, Row
from firmdb_audit.watchdog import UnansweredStatementError, print_stacks, require_answer

# Takes a statement and the values of $1, $2, ..., each of which occurs once and in order.
Execute: TypeAlias = Callable[[str, Row], list[Row]]

# The errors of a statement that could not be described, and so has no transaction id.
_CATALOG_FETCH_SQLSTATES = ("57014", "58000")
# Ten times the longest deadline of the workload.
_ANSWER_TIMEOUT_SECONDS = 10


class Gateway(NamedTuple):
    port: int
    pid: int


def get_server_link(cluster_file: Path) -> Path:
    """Return the symbolic link to the program that a starting node runs."""
    return cluster_file.with_name("firmdb")


@dataclass(frozen=True)
class Target:
    """The cluster under audit, as a worker process sees it."""

    cluster_file: Path
    site_count: int
    gateways: list[Gateway]
    seed: int
    # The workers that run after an upgrade need other tokens and episodes than those before it.
    is_upgraded: bool = False

    @property
    def server_link(self) -> Path:
        return get_server_link(self.cluster_file)

    def qualify_name(self, name: str) -> str:
        return f"{name}_upgraded" if self.is_upgraded else name


class Session(Protocol):
    def open_transaction(
        self, operation: Operation, is_interactive: bool
    ) -> AbstractContextManager[Execute]:
        """Commit at the end of the block. A failure ends the block and is stored in `operation`."""


class NativeSession:
    def __init__(self, target: Target, site: int) -> None:
        self._client = firmdb.Client(target.cluster_file, site=site)

    @contextmanager
    def open_transaction(self, operation: Operation, is_interactive: bool) -> Iterator[Execute]:
        options: dict[str, Any] = {
            "timeout": operation.timeout,
            "criticality": operation.criticality,
        }

        def execute_statement(text: str, values: Row) -> list[Row]:
            result = self._client.execute_sql(text, values, **options)
            operation.transaction_id = result.transaction_id
            # The client of a build that --upgrade-to starts from may lack the attribute.
            operation.skipped_sites = list(getattr(result, "skipped_sites", ()))
            return result.rows

        try:
            if is_interactive:
                with self._client.begin_transaction(**options) as transaction:
                    operation.transaction_id = transaction.transaction_id
                    yield lambda text, values: transaction.execute_sql(text, values).rows
            else:
                yield execute_statement
        except firmdb.Error as error:
            statuses = {
                firmdb.OutcomeUnknownError: "outcome_unknown",
                firmdb.RefusedError: "refused",
            }
            if error.reason != "result_unavailable":
                operation.status = statuses.get(type(error), "aborted")
            operation.reason = error.reason
            operation.transaction_id = error.transaction_id


class GatewaySession:
    def __init__(self, target: Target, site: int) -> None:
        password_file = target.cluster_file.parent / "credentials" / "admin.password"
        self._gateway = target.gateways[site]
        self._connection = psycopg.connect(
            host="127.0.0.1",
            port=self._gateway.port,
            user="admin",
            password=password_file.read_text().strip(),
            dbname=f"site{site}",
            autocommit=True,
            prepare_threshold=None,
        )
        self._operation = Operation("", "")
        self._connection.add_notice_handler(self._record_warning)

    @contextmanager
    def open_transaction(self, operation: Operation, is_interactive: bool) -> Iterator[Execute]:
        self._operation = operation
        self._execute_sql(
            f"SET deadline = '{operation.timeout}s'; SET criticality = {operation.criticality}"
            + ("; BEGIN" if is_interactive else "")
        )
        try:
            yield self._execute_sql
            if is_interactive:
                self._execute_sql("COMMIT")
        except psycopg.Error as error:
            detail = re.search(
                r"transaction (\S+): (\w+) \((\w*)\)", error.diag.message_detail or ""
            )
            if detail is not None:
                operation.transaction_id, operation.status, operation.reason = detail.groups()
            elif error.sqlstate in _CATALOG_FETCH_SQLSTATES:
                operation.status = "refused"
            else:
                raise
            if is_interactive:
                self._execute_sql("ROLLBACK")

    def _record_warning(self, notice: psycopg.errors.Diagnostic) -> None:
        message = notice.message_primary or ""
        if sites := re.search(r"skipped sites: ([\d, ]+)", message):
            self._operation.skipped_sites.extend(map(int, sites[1].split(",")))
        if transaction := re.fullmatch(r"no rows are returned: .* \(transaction (\S+)\)", message):
            self._operation.reason = "result_unavailable"
            self._operation.transaction_id = transaction[1]

    def _execute_sql(self, statement: str, parameters: Row = ()) -> list[Row]:
        query = re.sub(r"\$\d+", "%s", statement).encode()
        try:
            with require_answer(statement, _ANSWER_TIMEOUT_SECONDS):
                cursor = self._connection.execute(query, parameters or None)
        except UnansweredStatementError:
            print_stacks(self._gateway.pid)
            raise
        return cursor.fetchall() if cursor.description else []


def open_session(target: Target, site: int, use_gateway: bool) -> Session:
    if use_gateway:
        return GatewaySession(target, site)
    return NativeSession(target, site)

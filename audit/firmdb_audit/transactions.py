"""The transactions that a client draws from. Each stores what it sent and saw in its Operation."""

import random
import time
from collections.abc import Callable
from dataclasses import dataclass

from firmdb_audit.history import VALID_FOR_SECONDS, History, Operation, OverdueLock, Row
from firmdb_audit.sessions import Execute

# The window of list ids advances, so lists stay short and inserts continue.
_LIST_IDS_PER_SECOND_AND_SITE = 4
_ACTIVE_LISTS_PER_SITE = 5


@dataclass
class TransactionBody:
    operation: Operation
    send_statement: Execute
    generator: random.Random
    site_count: int
    history: History

    def update_lists(self) -> None:
        ids = self.generator.sample(self._get_active_ids(), self.generator.choice((2, 3)))
        self.operation.appended_ids = ids[1:]
        rows = self.execute_sql(
            "CALL audit_update($1, $2, $3, $4, $5, NULL, NULL, NULL)",
            self.operation.token,
            self.generator.random() < 0.3,
            *[*ids, None][:3],
        )
        for list_id, items in zip(ids, rows[0], strict=False):
            self.operation.list_reads.append((list_id, (items or "").split()))

    def scan_lists(self) -> None:
        first_id = self.generator.choice(self._get_active_ids())
        ids = range(first_id, first_id + self.generator.choice((2, 4, 16)))
        rows = self.execute_sql(
            "SELECT id, items FROM audit_list WHERE id BETWEEN $1 AND $2", ids[0], ids[-1]
        )
        self.operation.list_reads += [(list_id, items.split()) for list_id, items in rows]
        absent_ids = set(ids) - {row[0] for row in rows}
        self.operation.list_reads += [(list_id, []) for list_id in absent_ids]

    def scan_and_update_lists(self) -> None:
        self.scan_lists()
        self.update_lists()

    def transfer_balance(self) -> None:
        amount = self.generator.randint(1, 120)
        source, destination = (
            ((account + self.generator.randrange(2)) % self.site_count, account)
            for account in self.generator.sample(range(self.site_count), 2)
        )
        self.operation.balance_changes = [(*source, -amount), (*destination, amount)]
        arguments = (self.operation.token, amount, *source, *destination)
        self.execute_sql("CALL audit_transfer($1, $2, $3, $4, $5, $6)", *arguments)

    def read_balances(self) -> None:
        self.operation.balances = self.execute_sql("SELECT * FROM audit_account")

    def read_reachable_balances(self) -> None:
        query = "SELECT * FROM audit_account WHERE is_reachable(site)"
        self.operation.balances = self.execute_sql(query)

    def read_sensors(self) -> None:
        sites = self.generator.sample(range(self.site_count), 2)
        self.operation.sensor_count = len(sites)
        rows = self.execute_sql(
            "SELECT sampled_at FROM audit_sensor WHERE site IN ($1, $2) AND id = 0", *sites
        )
        self.operation.sample_times = [row[0].timestamp() for row in rows]

    def read_sensors_and_wait(self) -> None:
        """Delay the commit, often past the readings' expiry or the deadline."""
        self.read_sensors()
        time.sleep(self.generator.uniform(0.5, 1.1) * VALID_FOR_SECONDS)

    def probe_locks(self) -> None:
        rows = self.execute_sql(
            "SELECT deadline, transaction_id, site FROM firmdb_locks WHERE site = current_site()"
        )
        self.history.overdue_locks += [
            OverdueLock(site, owner, deadline.timestamp(), self.operation.started_at)
            for deadline, owner, site in set(rows)
            if deadline.timestamp() < self.operation.started_at
        ]

    def execute_sql(self, statement: str, *parameters: object) -> list[Row]:
        self.operation.commit_sent_at = time.time()
        try:
            return self.send_statement(statement, parameters)
        finally:
            self.operation.first_reply_at = self.operation.first_reply_at or time.time()

    def _get_active_ids(self) -> range:
        ids_per_second = _LIST_IDS_PER_SECOND_AND_SITE * self.site_count
        first_id = int(time.monotonic() * ids_per_second) % 10**9
        return range(first_id, first_id + _ACTIVE_LISTS_PER_SITE * self.site_count)


@dataclass(frozen=True)
class TransactionKind:
    run: Callable[[TransactionBody], None]
    weight: int
    is_interactive: bool = False
    timeouts: tuple[float, ...] = (0.08, 0.15, 0.3, 1.0)
    max_pause_seconds: float = 0.01


TRANSACTION_KINDS = (
    TransactionKind(TransactionBody.update_lists, 20),
    TransactionKind(TransactionBody.scan_lists, 15),
    TransactionKind(TransactionBody.scan_and_update_lists, 8, is_interactive=True),
    TransactionKind(TransactionBody.transfer_balance, 30),
    TransactionKind(TransactionBody.read_balances, 8),
    TransactionKind(TransactionBody.read_reachable_balances, 4),
    TransactionKind(TransactionBody.read_sensors, 8),
    TransactionKind(TransactionBody.read_sensors_and_wait, 1, is_interactive=True),
    TransactionKind(TransactionBody.probe_locks, 10),
)

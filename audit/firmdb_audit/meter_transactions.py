"""The transactions on the tables of meters.sql and flows.sql. See transactions.py."""

import time
from datetime import UTC, datetime

from firmdb_audit.history import HOT_METER_COUNT, Meter
from firmdb_audit.transactions import TransactionBody, TransactionKind


def _select_meters(body: TransactionBody, count: int) -> list[int]:
    """Store the keys of `count` different meters, and return their columns in one list."""
    indexes = body.generator.sample(range(body.site_count * HOT_METER_COUNT), count)
    body.operation.meter_keys = [divmod(index, HOT_METER_COUNT) for index in indexes]
    return [column for key in body.operation.meter_keys for column in key]


def _call_procedure(body: TransactionBody, arguments: list[float], result_count: int) -> None:
    """Call the procedure that is named after the operation's kind, with the token first."""
    parameters = [f"${index + 1}" for index in range(len(arguments) + 1)] + ["NULL"] * result_count
    statement = f"CALL audit_{body.operation.kind}({', '.join(parameters)})"
    body.operation.result_rows = body.execute_sql(statement, body.operation.token, *arguments)


def increment_meter(body: TransactionBody) -> None:
    operation = body.operation
    operation.amount = body.generator.uniform(0, 2)
    operation.result_rows = body.execute_sql(
        "UPDATE audit_meter SET token = $1, total = total + 1, energy = energy + $2 "
        "WHERE site = $3 AND id = $4 RETURNING total, energy",
        operation.token,
        operation.amount,
        *_select_meters(body, 1),
    )


def increment_totals(body: TransactionBody) -> None:
    body.operation.amount = body.generator.randint(1, 1000)
    _call_procedure(body, [*_select_meters(body, 2), body.operation.amount], 2)


def transfer_energy(body: TransactionBody) -> None:
    body.operation.amount = body.generator.uniform(0, 60)
    _call_procedure(body, [*_select_meters(body, 2), body.operation.amount], 1)


def raise_levels(body: TransactionBody) -> None:
    body.operation.amount = body.generator.randint(1, 40)
    _call_procedure(body, [*_select_meters(body, 2), body.operation.amount], 1)


def swap_stages(body: TransactionBody) -> None:
    _call_procedure(body, [*_select_meters(body, 2)], 2)


def store_sample(body: TransactionBody) -> None:
    site, meter_id = _select_meters(body, 1)
    other_site = (site + body.generator.randrange(1, body.site_count)) % body.site_count
    _call_procedure(body, [other_site, site, meter_id], 2)
    body.operation.sensor_count = 1
    body.operation.sample_times = [row[1].timestamp() for row in body.operation.result_rows or ()]


def increment_stage(body: TransactionBody) -> None:
    """Assigns a column that it uses, so it locks that column of every row."""
    body.operation.amount = amount = body.generator.randint(1, 1000)
    statement = "UPDATE audit_meter SET token = $1, total = total + $2 WHERE stage = 0"
    body.execute_sql(statement, body.operation.token, amount)


def assign_stage(body: TransactionBody) -> None:
    """Uses only `stage`, so the updates of other columns pass it."""
    body.operation.amount = amount = body.generator.randint(1, 100)
    statement = "UPDATE audit_meter SET token = $1, level = $2 WHERE stage = 0"
    body.execute_sql(statement, body.operation.token, amount)


def read_meters(body: TransactionBody) -> None:
    rows = body.execute_sql("SELECT * FROM audit_meter WHERE id < $1", HOT_METER_COUNT)
    body.operation.meter_reads = [Meter._make(row) for row in rows]


def summarize_stage(body: TransactionBody) -> None:
    """The rows of this query always have the same writer, so it must return one group."""
    body.operation.result_rows = body.execute_sql(
        "SELECT token, total, level, count(*) FROM audit_meter WHERE id >= $1 AND stage = 0 "
        "GROUP BY token, total, level",
        HOT_METER_COUNT,
    )


def read_flow_history(body: TransactionBody) -> None:
    """The range is open, closed or partly discarded."""
    site = body.generator.randrange(body.site_count)
    end = time.time() - body.generator.choice((-1, 0, 0.5, 2, 4.8))
    bounds = [datetime.fromtimestamp(bound, UTC) for bound in (end - 1.2, end)]
    body.operation.history_range = (site, *(bound.timestamp() for bound in bounds))
    body.operation.result_rows = body.execute_sql(
        "SELECT number, value FROM audit_flow_history "
        "WHERE site = $1 AND id = $2 AND sampled_at > $3 AND sampled_at <= $4",
        site,
        body.generator.randrange(3),
        *bounds,
    )


# These read no row, so many of them can be undecided on one meter.
INTENT_KINDS = (
    TransactionKind(increment_meter, 10),
    TransactionKind(increment_totals, 15),
    TransactionKind(transfer_energy, 15),
    TransactionKind(raise_levels, 10),
)
METER_KINDS = (
    *INTENT_KINDS,
    TransactionKind(increment_totals, 2, is_interactive=True),
    TransactionKind(raise_levels, 2, is_interactive=True),
    TransactionKind(swap_stages, 4),
    TransactionKind(store_sample, 10),
    TransactionKind(read_meters, 8),
    TransactionKind(summarize_stage, 2),
    TransactionKind(read_flow_history, 6),
)
WIDE_KINDS = (
    TransactionKind(increment_stage, 1, timeouts=(0.5, 2.0), max_pause_seconds=1.5),
    TransactionKind(assign_stage, 1, timeouts=(0.5, 2.0), max_pause_seconds=1.5),
)

"""Checks P1 and P3 from values alone: no server timestamp is used."""

import graphlib
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

from firmdb_audit.check_meters import list_meter_dependencies
from firmdb_audit.history import INITIAL_BALANCE, VALID_FOR_SECONDS, History, Violation

# The error of a client's estimate of site time. It is well below the smallest clock step.
CLOCK_TOLERANCE_SECONDS = 0.02


def _get_final_lists(history: History) -> defaultdict[int, list[str]]:
    lists = defaultdict[int, list[str]](list)
    for _, list_id, items in history.get_final_rows("audit_list"):
        lists[list_id] += items.split()
    return lists


def check_atomicity(history: History) -> Iterator[Violation]:
    """Each write is in the final state once or not at all, as its client was told."""
    lists = _get_final_lists(history)
    receipt_counts = Counter(row[2] for row in history.get_final_rows("audit_receipt"))
    for operation in history.operations:
        counts = [lists[list_id].count(operation.token) for list_id in operation.appended_ids]
        counts += history.final_definitions.get(operation.token, [])
        if operation.balance_changes:
            receipt_count = receipt_counts[operation.token]
            counts += [receipt_count // 2, (receipt_count + 1) // 2]
        status = operation.resolution or operation.status
        if counts and set(counts) not in ({0}, {1}):
            yield Violation("P1.partial_or_repeated_write", f"counts {counts} for {operation}")
        elif status == "committed" and 0 in counts:
            yield Violation("P1.lost_commit", str(operation))
        elif status in ("aborted", "refused") and 1 in counts:
            yield Violation("P1.aborted_write_visible", str(operation))
        if status == "outcome_unknown" and operation.kind != "define_tables" and operation.token:
            yield Violation("P2.unresolved_outcome", str(operation))


def check_serializability(history: History) -> Iterator[Violation]:
    """Search for a cycle of write-write, write-read, read-write and session dependencies."""
    lists = _get_final_lists(history)
    edges = {edge for tokens in lists.values() for edge in pairwise(tokens)}
    edges |= list_meter_dependencies(history)
    last_writers: dict[str, str] = {}
    for operation in history.list_committed():
        for list_id, tokens in operation.list_reads:
            final_tokens = lists[list_id]
            if tokens != final_tokens[: len(tokens)]:
                yield Violation("P3.uncommitted_read", f"{final_tokens} is final; {operation}")
                continue
            next_writers = final_tokens[len(tokens) : len(tokens) + 1]
            edges.update((writer, operation.token) for writer in tokens[-1:])
            edges.update((operation.token, writer) for writer in next_writers)
        if operation.client in last_writers:
            edges.add((last_writers[operation.client], operation.token))
        if (operation.appended_ids or operation.meter_keys) and operation.client:
            last_writers[operation.client] = operation.token
    graph = graphlib.TopologicalSorter[str]()
    for earlier, later in edges:
        if earlier != later:
            graph.add(later, earlier)
    try:
        graph.prepare()
    except graphlib.CycleError as error:
        yield Violation("P3.dependency_cycle", " -> ".join(error.args[1]))


def check_balances(history: History) -> Iterator[Violation]:
    final_balances = history.get_final_rows("audit_account")
    reads = (read.balances for read in history.list_committed() if not read.skipped_sites)
    for rows in [final_balances, *reads]:
        totals = Counter[int]()
        for _, account, balance in rows:
            totals[account] += balance
        if rows and totals.total() != INITIAL_BALANCE * len(final_balances):
            yield Violation("P3.wrong_sum", str(rows))
        if any(total < 0 for total in totals.values()):
            yield Violation("P3.guard_broken", str(rows))
    committed_tokens = {row[2] for row in history.get_final_rows("audit_receipt")}
    changes = Counter[tuple[int, int]]()
    for operation in history.operations:
        if operation.token in committed_tokens:
            for site, account, amount in operation.balance_changes:
                changes[site, account] += amount
    for site, account, balance in final_balances:
        if balance != (expected := INITIAL_BALANCE + changes[site, account]):
            yield Violation("P1.wrong_balance", f"{(site, account)}: {balance}, not {expected}")


def check_commit_times(history: History) -> Iterator[Violation]:
    """A commit cannot be decided before the client asks for it."""
    for operation in history.list_committed():
        earliest_decision = operation.commit_sent_at - CLOCK_TOLERANCE_SECONDS
        if len(operation.sample_times) != operation.sensor_count:
            yield Violation("P3.omitted_reading", str(operation))
        if any(time + VALID_FOR_SECONDS < earliest_decision for time in operation.sample_times):
            yield Violation("P3.stale_reading", str(operation))
        if operation.first_reply_at + operation.timeout < earliest_decision:
            yield Violation("P2.commit_after_deadline", str(operation))

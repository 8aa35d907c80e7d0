"""Checks that a site recovery loses only what docs/site-recovery.md allows, and reports it."""

import re
from collections import defaultdict
from collections.abc import Iterator

from firmdb_audit.history import History, Operation, Recovery, Row, Violation

_REPORT_LINE = re.compile(r"^(half_lost|lost|in_doubt) (\S+)", re.MULTILINE)
_CHILD_ENTRY_ID = 0


def parse_report(recovery: Recovery) -> dict[str, str]:
    """Map each listed transaction's id to the first word of its line."""
    return {id_: line for line, id_ in _REPORT_LINE.findall(recovery.report)}


def _check_missing_entries(
    recovery: Recovery, operation: Operation, missing_sites: set[int], is_partial: bool, line: str
) -> Iterator[Violation]:
    """The operation has committed. `line` is the first word of its line in the report, if any."""
    description = f"sites {missing_sites} lack {operation}; the report has {line!r} for {recovery}"
    if (
        not recovery.source_taken_at < operation.ended_at
        or operation.started_at > recovery.ended_at
    ):
        yield Violation("P1.lost_commit", description)
    elif line == "in_doubt" and not is_partial:
        return
    elif missing_sites != {recovery.site}:
        yield Violation("P1.partial_or_repeated_write", description)
    elif (is_partial and line != "half_lost") or (
        not is_partial and line != "lost" and (line or operation.home_site != recovery.site)
    ):
        yield Violation("recovery.unreported_loss", description)


def _check_operation(
    recovery: Recovery, operation: Operation, rows: list[Row], report: dict[str, str]
) -> Iterator[Violation]:
    entries = [row for row in rows if row[1] != _CHILD_ENTRY_ID]
    ids = {row[1] for row in entries}
    missing_sites = {site for id_, site in enumerate(operation.entry_sites, 1) if id_ not in ids}
    status = operation.resolution or operation.status
    line = report.get(operation.transaction_id or "", "")
    description = f"{operation} has the rows {rows}; the report has {line!r} for {recovery}"
    if len({row[1] for row in rows}) < len(rows):
        yield Violation("P1.partial_or_repeated_write", description)
    elif status in ("aborted", "refused"):
        if rows or line in ("half_lost", "lost"):
            yield Violation("P1.aborted_write_visible", description)
    elif (line and not missing_sites) or (line in ("lost", "in_doubt") and entries):
        yield Violation("recovery.false_report", description)
    elif missing_sites and (entries or status == "committed"):
        yield from _check_missing_entries(recovery, operation, missing_sites, bool(entries), line)
    # Until a surviving site has contacted them, the new nodes act as a cluster without definitions.
    is_at_new_node = (
        operation.home_site == recovery.site and operation.started_at < recovery.ended_at
    )
    if operation.reason == "invalid_request" and not is_at_new_node:
        yield Violation("audit.invalid_request", description)
    if status == "outcome_unknown" and operation.home_site != recovery.site:
        yield Violation("P2.unresolved_outcome", description)


def check_recoveries(history: History) -> Iterator[Violation]:
    for recovery in history.recoveries:
        report = parse_report(recovery)
        rows = defaultdict[str, list[Row]](list)
        for row in recovery.entries:
            rows[row[2]].append(row)
        for operation in recovery.operations:
            yield from _check_operation(recovery, operation, rows[operation.token], report)
        if not any(
            operation.status == "committed"
            and operation.started_at > recovery.ended_at
            and operation.home_site == recovery.site
            for operation in recovery.operations
        ):
            yield Violation("recovery.no_service", f"no running client committed after {recovery}")

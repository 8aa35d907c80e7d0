"""Destroys and recovers a site under load: docs/operations.md#recovering-a-lost-site."""

import random
import time
from collections.abc import Callable

import firmdb
from firmdb_audit.faults import FaultInjector
from firmdb_audit.feature_workers import list_flow_jobs
from firmdb_audit.history import History, Operation
from firmdb_audit.meter_transactions import METER_KINDS, WIDE_KINDS
from firmdb_audit.schema import reset_meters
from firmdb_audit.sessions import NativeSession, Target
from firmdb_audit.worker_group import Job, WorkerGroup
from firmdb_audit.workers import (
    ShouldStop,
    resolve_outcome,
    retry_connection,
    run_concurrent_transactions,
)

RECOVERY_SOURCES = ("replica", "backup", "empty")
_CLIENTS_PER_SITE = 2
_LOAD_SECONDS_AFTER_RECOVERY = 3
_RESOLUTION_SECONDS = 3


def write_entries(should_stop: ShouldStop, target: Target, site: int, name: str) -> History:
    history = History()
    generator = random.Random(f"{target.seed}/{name}")
    session = retry_connection(lambda: NativeSession(target, site))
    sites = range(target.site_count)
    while not should_stop():
        operation = Operation(f"{name}_{len(history.operations)}", "write_entries", name, site)
        operation.criticality = generator.choice((0, 15))
        operation.timeout = generator.choice((0.15, 0.3, 1.0))
        operation.entry_sites = generator.choices(sites, k=generator.randint(1, 3))
        child_site = generator.choice(sites) if generator.random() < 0.3 else None
        operation.started_at = time.time()
        with session.open_transaction(operation, is_interactive=False) as execute:
            arguments = (operation.token, operation.entry_sites, child_site)
            execute("CALL audit_write_entries($1, $2, $3)", arguments)
        operation.ended_at = time.time()
        history.operations.append(operation)
        time.sleep(generator.uniform(0, 0.01))
    return history


def _start_timer(seconds: float) -> Callable[[], bool]:
    end_time = time.monotonic() + seconds
    return lambda: time.monotonic() > end_time


def record_recovery(
    injector: FaultInjector, target: Target, source: str, faults: list[str], history: History
) -> None:
    """Inject `faults`, and then recover a random site from `source`."""
    jobs: list[Job] = [
        (write_entries, target, site, f"recovery{len(history.recoveries)}_{site}_{client}")
        for site in range(target.site_count)
        for client in range(_CLIENTS_PER_SITE)
    ]
    # Only load: check_meters.py allows no loss, and starts at the next reset of the meters.
    jobs += [
        (run_concurrent_transactions, target, site, f"load{site}", [*METER_KINDS, *WIDE_KINDS])
        for site in range(target.site_count)
    ]
    with firmdb.Client(target.cluster_file, request_timeout=60) as client:
        reset_meters(client)
    records = History()
    with WorkerGroup(jobs + list_flow_jobs(target, history)) as writers:
        for kind in faults:
            injector.inject_fault(kind)
        recovery = injector.recover_site(source)
        time.sleep(_LOAD_SECONDS_AFTER_RECOVERY)
        writers.collect_records(records)
    history.recoveries.append(recovery)
    history.flow_samples += records.flow_samples
    recovery.operations = [operation for operation in records.operations if operation.entry_sites]
    clients = [firmdb.Client(target.cluster_file, site=site) for site in range(target.site_count)]
    for operation in recovery.operations:
        if operation.status == "outcome_unknown":
            # The recovered site has lost its outcomes, so it is asked only briefly.
            timeout = 0.01 if operation.home_site == recovery.site else _RESOLUTION_SECONDS
            resolve_outcome(_start_timer(timeout), clients[operation.home_site], operation)
    recovery.entries = list(clients[0].scan_table("audit_entry"))

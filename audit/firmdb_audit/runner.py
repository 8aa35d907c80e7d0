"""One audit run: starts a cluster, records a history under faults, and reads the final state."""

import random
import re
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path

import firmdb
from firmdb_audit import feature_workers, schema, workers
from firmdb_audit.administration import install_program
from firmdb_audit.cpus import CpuAssignment, use_cpus
from firmdb_audit.faults import FaultInjector
from firmdb_audit.history import EVENT_LOG_CRITICALITY, STREAMED_TABLES, History, StreamLog
from firmdb_audit.meter_transactions import INTENT_KINDS, METER_KINDS, WIDE_KINDS
from firmdb_audit.recovery import record_recovery
from firmdb_audit.sessions import Gateway, Target, get_server_link
from firmdb_audit.storm import run_storm
from firmdb_audit.transactions import TRANSACTION_KINDS
from firmdb_audit.worker_group import Job, WorkerGroup, call_with_module_path
from firmdb_local_cluster import LocalCluster

# Longer than any deadline of the workload, plus the longest recovery retry interval.
_SETTLE_SECONDS = 2
# These faults write the audit's tables, so they cannot precede a recovery.
_WRITING_FAULTS = ("step_site_clocks", "overload_site")
_FAULT_COUNT_BEFORE_RECOVERY = 2
_EARLY_FINALIZATION_SHARE = 0.5
_SCANNED_FEATURE_TABLES = ("audit_meter", "audit_step", "audit_shedding")
# The columns and the condition with which each table is read at the end.
_FEATURE_QUERIES = {
    "audit_action": ("*", "true"),
    "audit_counter": ("*", "true"),
    "audit_silence": ("*", "true"),
    "firmdb_events": ("site, id, status", "procedure_name LIKE 'audit%'"),
    "firmdb_rules": ("site, is_armed", "name = 'audit_arming'"),
}


@dataclass
class RunOptions:
    server: Path
    cpus: CpuAssignment
    site_count: int
    replica_count: int
    placement: str
    first_port: int | None
    faults: list[str]
    round_count: int
    storm_arguments: list[str]
    # The build directory of the release that continues the run on the data of `server`.
    upgraded_build: Path | None
    # Of sites 0, 1 and so on. The others have one shard.
    shard_counts: list[int]
    # The program of the next version, to which the nodes are upgraded one at a time.
    next_server: Path | None
    recovery_sources: list[str]
    is_safety_only: bool

    def list_programs(self) -> list[Path]:
        return [self.server, self.next_server] if self.next_server else [self.server]

    def has_feature_workers(self) -> bool:
        """An upgrade may start from a build that lacks the features of schemes.sql."""
        return self.upgraded_build is None


def record_history(options: RunOptions, seed: int, directory: Path) -> History:
    """Raises RuntimeError if a node crashes or the cluster does not recover within 60 s.

    Raises WorkerError if a worker fails, which includes an unanswered gateway statement.
    """
    cluster_file = directory / "cluster.toml"
    cluster_file.write_text(_format_cluster_file(options))
    history = History(has_meter_rules=seed % 2 == 1)
    history.sharded_sites = [site for site, count in enumerate(options.shard_counts) if count > 1]
    with ExitStack() as stack:
        stack.enter_context(use_cpus(options.cpus.client_cpus))
        cluster = stack.enter_context(
            _run_cluster(cluster_file, options, use_free_ports=options.first_port is None)
        )
        _create_definitions(cluster_file, options)
        target = stack.enter_context(_run_gateways(cluster_file, options, seed))
        injector = FaultInjector(cluster, target, history, options.list_programs())
        _record_recoveries(injector, target, options, history)
        with firmdb.Client(cluster_file, request_timeout=60) as client:
            schema.insert_initial_rows(client, options.has_feature_workers())
            if options.has_feature_workers():
                schema.reset_meters(client)
                if not history.has_meter_rules:
                    schema.drop_meter_rules(client)
        if options.upgraded_build is None:
            _record_until_idle(cluster, injector, target, options, history)
            _read_feature_state(target, options, history)
        else:
            _record_until_kill(injector, target, options, history)
    if options.upgraded_build is None:
        return history
    # Destroying the cluster releases its lock on the data directory.
    del cluster, injector
    return call_with_module_path(
        options.upgraded_build / "python",
        _record_after_upgrade,
        target,
        replace(options, server=options.upgraded_build / "bin" / "firmdb"),
        history,
    )


@contextmanager
def _run_cluster(
    cluster_file: Path, options: RunOptions, use_free_ports: bool
) -> Iterator[LocalCluster]:
    server_link = get_server_link(cluster_file)
    install_program(server_link, options.server)
    with use_cpus(options.cpus.server_cpus):
        cluster = LocalCluster(str(cluster_file), str(server_link), use_free_ports)
    try:
        cluster.start_nodes()
        cluster.wait_until_ready()
        yield cluster
    finally:
        cluster.get_processes().kill_nodes(cluster.list_nodes())


def _record_recoveries(
    injector: FaultInjector, target: Target, options: RunOptions, history: History
) -> None:
    """A recovery may lose commits, so it precedes the workloads whose checks allow no loss."""
    generator = random.Random(f"{target.seed}/recoveries")
    kinds = [kind for kind in options.faults if kind not in _WRITING_FAULTS]
    for index, source in enumerate(options.recovery_sources):
        faults = generator.sample(kinds, min(len(kinds), _FAULT_COUNT_BEFORE_RECOVERY))
        # Only the nodes of firmdb-next know its test record, so its command cannot read such a log.
        may_finalize = options.next_server and "replica" not in options.recovery_sources[index:]
        if may_finalize and generator.random() < _EARLY_FINALIZATION_SHARE:
            faults.append("finalize_upgrade")
        record_recovery(injector, target, source, faults, history)


def _inject_faults(injector: FaultInjector, options: RunOptions, groups: list[WorkerGroup]) -> None:
    kinds = list(injector.draw_faults(options.faults, options.round_count))
    if options.next_server:
        kinds.insert(len(kinds) * 2 // 3, "finalize_upgrade")
        kinds.insert(0, "restart_replicas")
    for kind in kinds:
        injector.inject_fault(kind)
        for group in groups:
            group.check_workers()


def _record_until_idle(
    cluster: LocalCluster,
    injector: FaultInjector,
    target: Target,
    options: RunOptions,
    history: History,
) -> None:
    """After all transactions have ended, restarts every node and reads the final state."""
    observer_jobs = _list_stream_jobs(target, options, history.streams, is_drained=True)
    if not options.is_safety_only:
        observer_jobs += [(workers.probe_client_cpu, cpu) for cpu in options.cpus.client_cpus]
        observer_jobs += [(workers.probe_server_cpu, cpu) for cpu in options.cpus.server_cpus]
        observer_jobs.append((workers.probe_disk, target.cluster_file.parent))
    with WorkerGroup(observer_jobs) as observers:
        with WorkerGroup(
            _list_client_jobs(target, options) + _list_feature_jobs(target, options, history)
        ) as clients:
            with run_storm(options.server, target.cluster_file, options.storm_arguments, history):
                _inject_faults(injector, options, [clients, observers])
            time.sleep(_SETTLE_SECONDS)
            clients.collect_records(history)
        time.sleep(_SETTLE_SECONDS)
        _read_table(target, "firmdb_locks", history)
        observers.collect_records(history)
    injector.kill_cluster(0)
    cluster.wait_until_ready()
    _read_final_state(target, options, history)


def _record_until_kill(
    injector: FaultInjector, target: Target, options: RunOptions, history: History
) -> None:
    """Ends by killing every node under load, while the witnesses of a paused site recover."""
    with (
        WorkerGroup(_list_stream_jobs(target, options, [], is_drained=False)) as subscribers,
        WorkerGroup(_list_client_jobs(target, options)) as clients,
    ):
        with run_storm(options.server, target.cluster_file, options.storm_arguments, history):
            _inject_faults(injector, options, [clients, subscribers])
            injector.kill_cluster_during_recovery()
        clients.collect_records(history)
        subscribers.collect_records(history)


def _record_after_upgrade(old_target: Target, options: RunOptions, history: History) -> History:
    """Resume the streams, and repeat the workload and the faults."""
    cluster_file = old_target.cluster_file
    with (
        use_cpus(options.cpus.client_cpus),
        _run_cluster(cluster_file, options, use_free_ports=False) as cluster,
        _run_gateways(cluster_file, options, old_target.seed + 1) as target,
    ):
        history.faults[-1].ended_at = history.upgraded_at = time.time()
        # The second storm would evict these outcomes.
        _resolve_outcomes(target, history)
        injector = FaultInjector(cluster, target, history, options.list_programs())
        _record_until_idle(cluster, injector, replace(target, is_upgraded=True), options, history)
    return history


def _format_cluster_file(options: RunOptions) -> str:
    # Without a storm, the default threshold would never start a checkpoint.
    replication = "" if options.storm_arguments else "checkpoint_log_bytes = 131072"
    engine = f"event_log_criticality = {EVENT_LOG_CRITICALITY}"
    shards = f"shards = {options.shard_counts}" if options.shard_counts else ""
    return f"""
        [local]
        {shards}
        sites = {options.site_count}
        replicas = {options.replica_count}
        placement = "{options.placement}"
        first_port = {options.first_port or 7400}
        [network]
        rtt_grid = {{ columns = 4, base_ms = 2.0, column_ms = 2.6, row_ms = 2.6 }}
        local_rtt_ms = 0.2
        jitter_mean_ms = 0.2
        jitter_max_ms = 2.0
        loss_ratio = 0.0001
        [replication]
        {replication}
        [engine]
        {engine if options.has_feature_workers() else ""}
    """


def _create_definitions(cluster_file: Path, options: RunOptions) -> None:
    with firmdb.Client(cluster_file, request_timeout=60) as client:
        schema.create_definitions(client, options.has_feature_workers(), bool(options.shard_counts))
    command = ["credentials", "issue", "--role", "audit_subscriber", "--cluster", str(cluster_file)]
    subprocess.run([str(options.server), *command], check=True, stdout=subprocess.DEVNULL)


@contextmanager
def _run_gateways(cluster_file: Path, options: RunOptions, seed: int) -> Iterator[Target]:
    with ExitStack() as stack:
        gateways = [
            stack.enter_context(_run_gateway(cluster_file, options, site))
            for site in range(options.site_count)
        ]
        yield Target(cluster_file, options.site_count, gateways, seed)


@contextmanager
def _run_gateway(cluster_file: Path, options: RunOptions, site: int) -> Iterator[Gateway]:
    command = [str(options.server), "gateway", "--cluster", str(cluster_file), "--port", "0"]
    command += ["--site", str(site)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        output_lines = iter(process.stdout or ())
        printer = threading.Thread(target=_print_gateway_log, args=(site, output_lines))
        try:
            port = re.search(r"port (\d+)", next(output_lines, ""))
            if port is None:
                raise RuntimeError("the gateway did not print its port")
            # Skips the login command.
            next(output_lines)
            printer.start()
            yield Gateway(int(port[1]), process.pid)
        finally:
            process.kill()
            if printer.is_alive():
                printer.join()


def _print_gateway_log(site: int, output_lines: Iterator[str]) -> None:
    for line in output_lines:
        print(f"  gateway {site}: {line}", end="", flush=True)


def _get_subscriber_role(options: RunOptions) -> str:
    return "audit_subscriber" if options.storm_arguments else "admin"


def _list_stream_jobs(
    target: Target, options: RunOptions, earlier_streams: list[StreamLog], is_drained: bool
) -> list[Job]:
    role = _get_subscriber_role(options)
    ends = {(stream.site, stream.kind): stream.get_end_sequence() for stream in earlier_streams}
    return [
        (
            workers.follow_stream,
            target,
            workers.Subscription(site, kind, role, ends.get((site, kind), 0), is_drained),
        )
        for site in range(target.site_count)
        for kind in ("outcomes", "changes")
    ]


def _list_client_jobs(target: Target, options: RunOptions) -> list[Job]:
    kinds = [*TRANSACTION_KINDS, *(METER_KINDS if options.has_feature_workers() else ())]
    jobs: list[Job] = [(workers.apply_definitions, target)]
    for site in range(target.site_count):
        jobs.append((workers.publish_episodes, target, site))
        for name in (f"cpp{site}a", f"cpp{site}b", f"pg{site}"):
            jobs.append((workers.run_transactions, target, site, target.qualify_name(name), kinds))
    return jobs


def _list_feature_jobs(target: Target, options: RunOptions, history: History) -> list[Job]:
    if not options.has_feature_workers():
        return []
    return [
        (feature_workers.toggle_arming, target, target.seed % target.site_count),
        (feature_workers.alter_tables, target),
        (feature_workers.follow_cursors, target, _get_subscriber_role(options)),
        (workers.run_transactions, target, target.seed % target.site_count, "wide", [*WIDE_KINDS]),
        *((feature_workers.publish_signal, target, site) for site in range(target.site_count)),
        *(
            (workers.run_concurrent_transactions, target, site, f"meter{site}", [*INTENT_KINDS])
            for site in range(target.site_count)
        ),
        *feature_workers.list_flow_jobs(target, history),
    ]


def _read_feature_state(target: Target, options: RunOptions, history: History) -> None:
    history.cursor_sessions += [
        feature_workers.drain_cursor(target, site, _get_subscriber_role(options))
        for site in range(target.site_count)
    ]
    with firmdb.Client(target.cluster_file, request_timeout=60) as client:
        for table in _SCANNED_FEATURE_TABLES:
            history.final_rows[table] = list(client.scan_table(table))
        for table, (columns, condition) in _FEATURE_QUERIES.items():
            query = f"SELECT {columns} FROM {table} WHERE site = $1 AND {condition}"
            history.final_rows[table] = [
                row
                for site in range(target.site_count)
                for row in client.execute_sql(query, [site], timeout=30).rows
            ]
        for column in history.added_columns:
            query = f"SELECT DISTINCT {column.name} FROM audit_counter WHERE site < 3"
            with suppress(firmdb.InvalidRequestError):
                column.final_values = [row[0] for row in client.execute_sql(query, timeout=30).rows]


def _read_table(target: Target, table: str, history: History) -> None:
    with firmdb.Client(target.cluster_file, request_timeout=60) as client:
        if table in STREAMED_TABLES:
            history.final_rows[table] = list(client.scan_table(table))
        else:
            history.final_rows[table] = client.execute_sql(
                f"SELECT * FROM {table}", timeout=30
            ).rows


def _has_table(client: firmdb.Client, table: str) -> bool:
    try:
        client.execute_sql(f"SELECT * FROM {table} WHERE site = current_site()", timeout=30)
    except firmdb.InvalidRequestError:
        return False
    return True


def _read_final_state(target: Target, options: RunOptions, history: History) -> None:
    replay = History()
    with WorkerGroup(_list_stream_jobs(target, options, [], is_drained=True)) as subscribers:
        subscribers.collect_records(replay)
    history.replayed_streams = replay.streams
    for table in STREAMED_TABLES:
        _read_table(target, table, history)
    clients = [firmdb.Client(target.cluster_file, site=site) for site in range(target.site_count)]
    for operation in history.operations:
        if operation.kind == "define_tables":
            tables = workers.list_defined_tables(operation)
            history.final_definitions[operation.token] = [
                _has_table(client, table) for client in clients for table in tables
            ]
    _resolve_outcomes(target, history)


def _resolve_outcomes(target: Target, history: History) -> None:
    clients = [firmdb.Client(target.cluster_file, site=site) for site in range(target.site_count)]
    for operation in history.operations:
        if operation.is_unresolved and operation.client:
            workers.resolve_outcome(lambda: False, clients[operation.home_site], operation)

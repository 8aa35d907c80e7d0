"""Functions that each run in their own process until `should_stop`, and return their records."""

import os
import random
import time
import warnings
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias, TypeVar

import psycopg

import firmdb
from firmdb_audit.history import (
    VALID_FOR_SECONDS,
    Burst,
    Firing,
    History,
    Interval,
    Operation,
    Row,
    Silence,
    StreamedChange,
    StreamedOutcome,
    StreamLog,
)
from firmdb_audit.sessions import Target, open_session
from firmdb_audit.transactions import TransactionBody, TransactionKind

ShouldStop: TypeAlias = Callable[[], bool]
_Connection = TypeVar("_Connection")

_CONNECT_TIMEOUT_SECONDS = 60
_RESOLUTION_TIMEOUT_SECONDS = 90
_PROBE_INTERVAL_SECONDS = 0.001
_MIN_STALL_SECONDS = 0.001
_STREAM_IDLE_SECONDS = 1
# Less than the longest interval between the expiry events of a site's two sensors.
_STREAM_READ_TIMEOUT_SECONDS = VALID_FOR_SECONDS / 4
# Several requests, and more rows than a leader stores in one poll.
_BURST_ROW_COUNT = 2000
_SKIP_PREFIX = "skipped rules: "
_CONCURRENT_CLIENT_COUNT = 3
# Their outcomes keep their arguments.
_RECORDED_PROCEDURES = (
    "audit_report_crossing",
    "audit_report_window",
    "audit_run_step",
    "audit_shed",
    "audit_select_feeders",
)
_FIRST_UPGRADED_EPISODE = 1_000_001
_DISK_PROBE_INTERVAL_SECONDS = 0.01
_MIN_DISK_STALL_SECONDS = 0.005
_DISK_BLOCK_BYTES = 4096


class Subscription(NamedTuple):
    site: int
    kind: str
    role: str
    # An earlier subscription has recorded the records before this one.
    first_sequence: int
    is_drained: bool


def retry_connection(connect: Callable[[], _Connection]) -> _Connection:
    """Repeat `connect`, because the first fault can start before a worker has connected."""
    deadline = time.time() + _CONNECT_TIMEOUT_SECONDS
    while time.time() < deadline:
        try:
            return connect()
        except (firmdb.SiteUnreachableError, psycopg.OperationalError) as error:
            print(f"  connecting again after: {error}", flush=True)
            time.sleep(0.1)
    return connect()


def run_transactions(
    should_stop: ShouldStop, target: Target, site: int, name: str, kinds: list[TransactionKind]
) -> History:
    history = History()
    generator = random.Random(f"{target.seed}/{name}")
    session = retry_connection(
        lambda: open_session(target, site, use_gateway=name.startswith("pg"))
    )
    outcome_client = retry_connection(lambda: firmdb.Client(target.cluster_file, site=site))
    weights = [kind.weight for kind in kinds]
    resolutions: list[Future[None]] = []
    with ThreadPoolExecutor(max_workers=1) as resolver:
        while not should_stop():
            (kind,) = generator.choices(kinds, weights)
            operation = Operation(
                f"{name}_{len(history.operations)}", kind.run.__name__, name, site
            )
            operation.criticality = generator.choice((0, 5, 10, 15))
            operation.timeout = generator.choice(kind.timeouts)
            history.operations.append(operation)
            with session.open_transaction(operation, kind.is_interactive) as execute:
                operation.started_at = time.time()
                kind.run(TransactionBody(operation, execute, generator, target.site_count, history))
                if kind.is_interactive:
                    operation.commit_sent_at = time.time()
            operation.ended_at = time.time()
            if operation.is_unresolved:
                resolutions.append(
                    resolver.submit(resolve_outcome, should_stop, outcome_client, operation)
                )
            time.sleep(generator.uniform(0, kind.max_pause_seconds))
    for resolution in resolutions:
        resolution.result()
    return history


def run_concurrent_transactions(
    should_stop: ShouldStop, target: Target, site: int, name: str, kinds: list[TransactionKind]
) -> History:
    """Run several C++ clients in one process."""
    history = History()
    with ThreadPoolExecutor(_CONCURRENT_CLIENT_COUNT) as executor:
        results = [
            executor.submit(run_transactions, should_stop, target, site, f"{name}_{index}", kinds)
            for index in range(_CONCURRENT_CLIENT_COUNT)
        ]
    for result in results:
        history.add_records(result.result())
    return history


def resolve_outcome(should_stop: ShouldStop, client: firmdb.Client, operation: Operation) -> None:
    while not should_stop() and time.time() < operation.ended_at + _RESOLUTION_TIMEOUT_SECONDS:
        try:
            outcome = client.get_outcome(operation.transaction_id or "")
            if outcome.status != "outcome_unknown" and outcome.reason != "result_unavailable":
                operation.resolution = outcome.status
                if operation.meter_keys and outcome.result:
                    operation.result_rows = list(outcome.result.rows)
                return
            reason = outcome.reason
        except firmdb.Error as error:
            reason = error.reason
        if reason == "not_retained":
            operation.resolution = reason
            return
        time.sleep(0.02)


def publish_episodes(should_stop: ShouldStop, target: Target, site: int) -> History:
    """Alternate episodes with normal samples. A phase ends only after an acknowledged sample."""
    history = History()
    generator = random.Random(f"{target.seed}/feed{site}")
    # The feed of an odd site is at the previous site, so that its requests can be lost.
    client = retry_connection(lambda: firmdb.Client(target.cluster_file, site=site - site % 2))

    def publish_sample(value: int) -> bool:
        while not should_stop():
            time.sleep(generator.uniform(0.01, 0.08))
            now = datetime.now(UTC)
            rows = [(site, sensor, value, now) for sensor in (0, 1)]
            try:
                # The second copy of each row is a duplicate, which must not fire a rule.
                if client.publish_readings("audit_sensor", rows * 2).accepted_count >= len(rows):
                    history.final_silences = [Silence(*row[:2], now.timestamp()) for row in rows]
                    return True
            except firmdb.PublishError:
                continue
        return False

    episode = _FIRST_UPGRADED_EPISODE if target.is_upgraded else 1
    while publish_sample(0) and publish_sample(episode):
        history.acknowledged_episodes.append(f"{site}/0/{episode}")
        if generator.random() < 0.05:
            time.sleep(2 * VALID_FOR_SECONDS)
        for _ in range(generator.randrange(5)):
            publish_sample(episode)
        episode += 1
        if generator.random() < 0.3:
            time.sleep(0.01)
            event_index = generator.randrange(1, _BURST_ROW_COUNT)
            _publish_burst(history, client, site, episode, event_index)
            episode += 1
    return history


def _publish_burst(
    history: History, client: firmdb.Client, site: int, episode: int, event_index: int
) -> None:
    """Publish samples of sensor 0 of which only the one at `event_index` is in an episode.

    Records the episode if all were acknowledged before any could expire. The site must then have
    fired the rule, in whatever order the requests arrived and even if it collapsed its backlog.
    """
    first_time = datetime.now(UTC) - timedelta(microseconds=_BURST_ROW_COUNT)
    rows = [
        (
            site,
            0,
            episode if index == event_index else 0,
            first_time + timedelta(microseconds=index),
        )
        for index in range(_BURST_ROW_COUNT)
    ]
    try:
        result = client.publish_readings("audit_sensor", rows)
    except firmdb.PublishError:
        return
    burst = Burst(
        site,
        f"{site}/0/{episode}",
        event_index,
        result.accepted_count,
        result.ignored_count,
        history.final_silences[0].sampled_at,
        first_time.timestamp(),
        time.time(),
    )
    if burst.ended_at < burst.started_at + 0.8 * VALID_FOR_SECONDS:
        history.acknowledged_episodes.append(burst.episode)
        if result.ignored_count > 0:
            history.ignored_bursts.append(burst)


def apply_definitions(should_stop: ShouldStop, target: Target) -> History:
    history = History()
    warnings.simplefilter("ignore", RuntimeWarning)
    client = retry_connection(lambda: firmdb.Client(target.cluster_file, site=1))
    while not should_stop():
        operation = Operation(
            target.qualify_name(f"ddl_{len(history.operations)}"), "define_tables"
        )
        history.operations.append(operation)
        script = "".join(
            f"CREATE TABLE {table} (site integer PRIMARY KEY) WITH (site_column = site);"
            for table in list_defined_tables(operation)
        )
        operation.status, operation.reason = apply_script(client, script)
        time.sleep(0.7)
    return history


def apply_script(client: firmdb.Client, script: str) -> tuple[str, str]:
    """Return the status of the DDL `script`, and the reason of a failure."""
    try:
        client.apply_definitions(script)
    except firmdb.OutcomeUnknownError as error:
        return "outcome_unknown", error.reason
    except firmdb.Error as error:
        return "aborted", error.reason
    return "committed", ""


def list_defined_tables(operation: Operation) -> list[str]:
    return [f"audit_{operation.token}_{index}" for index in range(2)]


def follow_stream(should_stop: ShouldStop, target: Target, subscription: Subscription) -> History:
    """Read until `should_stop` holds and, if `is_drained`, the live stream is idle for a second.

    Commits of `audit_expiry` are recorded but do not restart that second: the rule writes nothing,
    so it repeats every `VALID_FOR_SECONDS` after the feeds have stopped.
    """
    site, kind, role, first_sequence, is_drained = subscription
    log = StreamLog(site, kind, is_filtered=role != "admin")
    client = retry_connection(
        lambda: firmdb.Client(target.cluster_file, site=site, role=role, request_timeout=60)
    )
    stream: firmdb.Stream[Any] = getattr(client, f"follow_{kind}")(site, 0, raise_on_silence=False)
    # The streams of a build that --upgrade-to starts from may have no origin.
    origin = getattr(stream, "start_sequence", 0)
    idle_since = time.monotonic()
    while is_drained or not should_stop():
        is_idle = should_stop() and stream.is_live
        try:
            record = stream.read_record(timeout=_STREAM_READ_TIMEOUT_SECONDS)
        except firmdb.StreamGapError as gap:
            end_sequence = gap.first_sequence + gap.missed_count - origin
            log.missed_count += min(gap.missed_count, max(0, end_sequence - first_sequence))
            idle_since = time.monotonic()
            continue
        if record is not None:
            if (sequence := (record.sequence or 0) - origin) >= first_sequence:
                log.sequences.append(sequence)
                log.records.append(_convert_record(record, site))
            is_idle = is_idle and _is_expiry_commit(record)
        if not (is_idle and stream.is_live):
            idle_since = time.monotonic()
        elif record is None and time.monotonic() - idle_since >= _STREAM_IDLE_SECONDS:
            break
    return History(streams=[log])


def _is_expiry_commit(record: firmdb.Outcome | firmdb.Change) -> bool:
    return (
        isinstance(record, firmdb.Outcome)
        and record.rule == "audit_expiry"
        and record.status == "committed"
    )


def _convert_record(
    record: firmdb.Outcome | firmdb.Change, site: int
) -> StreamedOutcome | StreamedChange:
    if isinstance(record, firmdb.Change):
        return StreamedChange(record.transaction_id, record.table, record.is_delete, record.row)
    token = ""
    firing = silence = None
    event_time = record.event_time
    skipped_rules: tuple[str, ...] = ()
    arguments: Row = ()
    if _SKIP_PREFIX in record.message:
        skipped_rules = tuple(
            (record.message.partition(_SKIP_PREFIX)[2] or record.rule).split(", ")
        )
        event_time = record.firing_reading.sampled_at if record.firing_reading else event_time
    elif record.procedure in _RECORDED_PROCEDURES:
        arguments = record.arguments
    elif record.procedure == "audit_write_child_entry":
        pass  # check_recovery.py checks its row.
    elif record.reason == "retry_abandoned":
        pass  # It is no transaction, and the failure that it reports has its own record.
    elif record.procedure in ("audit_act", "audit_trigger_action"):
        firing = Firing._make(record.arguments)
    elif record.rule == "audit_expiry_once":
        silence_arguments: Row = record.arguments
        _, sensor, sampled_at = silence_arguments
        silence = Silence(site, sensor, sampled_at.timestamp())
    elif record.parent_id:
        token = str(record.arguments[-1])
    elif record.rule and record.rule != "audit_expiry_write":
        role = ":expiry" if record.rule == "audit_expiry" else ":parent"
        token = "/".join(map(str, record.arguments)) + role
    lacks_handoff = record.message.startswith("no handoff")
    return StreamedOutcome(
        record.transaction_id,
        record.status,
        record.parent_id,
        token,
        lacks_handoff,
        firing,
        record.procedure,
        record.criticality,
        record.reason,
        record.message,
        silence,
        site,
        event_time.timestamp(),
        time.time(),
        skipped_rules,
        arguments,
    )


def probe_client_cpu(should_stop: ShouldStop, cpu: int) -> History:
    return History(client_stalls=_measure_stalls(should_stop, cpu, f"client cpu {cpu}"))


def probe_server_cpu(should_stop: ShouldStop, cpu: int) -> History:
    """Use real-time priority if permitted, so that the nodes' own load is no stall."""
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    return History(server_stalls=_measure_stalls(should_stop, cpu, f"server cpu {cpu}"))


def _measure_stalls(should_stop: ShouldStop, cpu: int, probe_name: str) -> list[Interval]:
    """Record each late wake-up of a process that only sleeps on `cpu`."""
    stalls = []
    os.sched_setaffinity(0, {cpu})
    woke_at = time.time()
    while not should_stop():
        due_at = woke_at + _PROBE_INTERVAL_SECONDS
        time.sleep(_PROBE_INTERVAL_SECONDS)
        woke_at = time.time()
        if woke_at - due_at > _MIN_STALL_SECONDS:
            stalls.append(Interval(due_at, woke_at, probe_name))
    return stalls


def probe_disk(should_stop: ShouldStop, directory: Path) -> History:
    """Record each slow sync of one block, on the file system of the nodes' logs."""
    history = History()
    with (directory / "disk-probe").open("wb", buffering=0) as file:
        while not should_stop():
            started_at = time.time()
            os.pwrite(file.fileno(), bytes(_DISK_BLOCK_BYTES), 0)
            os.fdatasync(file.fileno())
            if (ended_at := time.time()) - started_at > _MIN_DISK_STALL_SECONDS:
                history.disk_stalls.append(Interval(started_at, ended_at, "disk"))
            time.sleep(_DISK_PROBE_INTERVAL_SECONDS)
    return history

"""Workers for the rules of schemes.sql and flows.sql, disarming, ALTER TABLE and cursors."""

import math
import random
import time
import warnings
from collections import Counter
from contextlib import suppress
from datetime import UTC, datetime
from typing import Any

import firmdb
from firmdb_audit.history import (
    ADDED_COLUMN_DEFAULT,
    ADDED_COLUMN_VALUE,
    LONG_VALIDITY_SECONDS,
    SCHEMES,
    VALID_FOR_SECONDS,
    AddedColumn,
    ArmingWindow,
    CursorSession,
    FlowSample,
    History,
    Operation,
    Row,
    Sample,
    StreamedChange,
)
from firmdb_audit.sessions import NativeSession, Target
from firmdb_audit.worker_group import Job
from firmdb_audit.workers import ShouldStop, apply_script, retry_connection

# Within the limit on the size of the added columns' defaults.
_MAX_ADDED_COLUMNS = 60
_CURSOR_SESSION_SECONDS = 0.05
_CURSOR_IDLE_SECONDS = 1
_FLOW_SENSOR_COUNT = 3
# Of each so many accepted samples of audit_flow, all but the first few are in an episode.
_FLOW_CYCLE_LENGTH = 30
_NORMAL_FLOW_SAMPLE_COUNT = 5
_CRITICAL_OPTIONS: dict[str, Any] = {"timeout": 0.3, "criticality": 15}


def _connect_client(target: Target, site: int, **options: Any) -> firmdb.Client:
    return retry_connection(lambda: firmdb.Client(target.cluster_file, site=site, **options))


def publish_signal(should_stop: ShouldStop, target: Target, site: int) -> History:
    """Publish one random sequence of levels to the sensor of each scheme."""
    samples: list[Sample] = []
    generator = random.Random(f"{target.seed}/signal{site}")
    client = _connect_client(target, site)
    level = 0
    while not should_stop():
        time.sleep(generator.choice((0.001, 0.03, 0.06, 0.12)))
        if generator.random() < 0.5:
            level = generator.choice((0, 1, 2, 2))
        now = datetime.now(UTC)
        rows = [(site, sensor, len(samples), level, now) for sensor in range(len(SCHEMES))]
        is_accepted = False
        with suppress(firmdb.PublishError):
            is_accepted = client.publish_readings("audit_signal", rows).accepted_count == len(rows)
        samples.append(Sample(site, len(samples), level, now.timestamp(), time.time(), is_accepted))
    return History(samples=samples)


def publish_flow(should_stop: ShouldStop, target: Target, site: int, first_number: int) -> History:
    """Publish more often than once in a round trip between two sites."""
    samples: list[FlowSample] = []
    generator = random.Random(f"{target.seed}/flow{site}/{first_number}")
    client = _connect_client(target, site)
    # Each earlier feed has had fewer cycles than samples.
    accepted_count = first_number * _FLOW_CYCLE_LENGTH
    while not should_stop():
        is_accepted = not samples or samples[-1].is_accepted
        time.sleep(generator.uniform(0, 0.008) if is_accepted else 0.05)
        if generator.random() < 0.002:
            time.sleep(generator.uniform(0.5, 1.5) * VALID_FOR_SECONDS)
        cycle, index = divmod(accepted_count, _FLOW_CYCLE_LENGTH)
        episode = 0 if index < _NORMAL_FLOW_SAMPLE_COUNT else cycle + 1
        values = (first_number + len(samples), generator.uniform(-95, 100), episode)
        now = datetime.now(UTC)
        rows = [(site, sensor, *values, now) for sensor in range(_FLOW_SENSOR_COUNT)]
        is_accepted = False
        with suppress(firmdb.PublishError):
            is_accepted = client.publish_readings("audit_flow", rows).accepted_count == len(rows)
        samples.append(FlowSample(site, *values, now.timestamp(), time.time(), is_accepted))
        accepted_count += is_accepted
    return History(flow_samples=samples)


def list_flow_jobs(target: Target, history: History) -> list[Job]:
    """The feeds continue the sample numbers of `history`."""
    counts = Counter(sample.site for sample in history.flow_samples)
    return [(publish_flow, target, site, counts[site]) for site in range(target.site_count)]


def toggle_arming(should_stop: ShouldStop, target: Target, site: int) -> History:
    """Disarm and arm `audit_arming` at `site` only, so that the changes are totally ordered."""
    history = History()
    client = _connect_client(target, site)
    is_armed = False
    while not should_stop():
        try:
            procedure = "arm_rule" if is_armed else "disarm_rule"
            client.execute_sql(f"CALL {procedure}('audit_arming')", **_CRITICAL_OPTIONS)
        except firmdb.InvalidRequestError:
            raise
        except firmdb.Error:
            time.sleep(0.05)
            continue
        adoption_times = {site: time.time()}
        for _ in range(8):
            time.sleep(0.1)
            for peer in _list_adopting_sites(client, site):
                adoption_times.setdefault(peer, time.time())
        history.arming_windows += [
            ArmingWindow(peer, is_armed, adopted_at, time.time())
            for peer, adopted_at in adoption_times.items()
        ]
        is_armed = not is_armed
    return history


def _list_adopting_sites(client: firmdb.Client, home_site: int) -> list[Any]:
    query = "SELECT site, is_armed, changed_at FROM firmdb_rule_arming WHERE is_reachable(site)"
    try:
        changes = {row[0]: row[1:] for row in client.execute_sql(query, **_CRITICAL_OPTIONS).rows}
    except firmdb.InvalidRequestError:
        raise
    except firmdb.Error:
        return []
    return [site for site, change in changes.items() if change == changes[home_site]]


def alter_tables(should_stop: ShouldStop, target: Target) -> History:
    history = History()
    warnings.simplefilter("ignore", RuntimeWarning)
    client = _connect_client(target, 0)
    session = retry_connection(lambda: NativeSession(target, 0))
    while not should_stop() and len(history.added_columns) < _MAX_ADDED_COLUMNS:
        name = f"added_{len(history.added_columns)}"
        action = f"ADD COLUMN {name} integer DEFAULT {ADDED_COLUMN_DEFAULT}"
        with warnings.catch_warnings(record=True, action="always") as alter_warnings:
            status, _ = apply_script(
                client,
                f"ALTER TABLE audit_counter {action};"
                f"ALTER TABLE audit_signal {action}, SET (valid_for = '{LONG_VALIDITY_SECONDS}s')",
            )
        adopted_at = time.time() if status == "committed" and not alter_warnings else math.inf
        update = Operation("", "update_added_column", criticality=15)
        with session.open_transaction(update, is_interactive=False) as execute:
            execute(f"UPDATE audit_counter SET {name} = $1 WHERE site < 3", (ADDED_COLUMN_VALUE,))
        history.added_columns.append(AddedColumn(name, status, update.status, [], adopted_at))
        time.sleep(1.5)
        history.shortened_reads += _shorten_validity_during_read(client, session)
    return history


def _shorten_validity_during_read(client: firmdb.Client, session: NativeSession) -> list[Operation]:
    """Return the reading transaction, unless it or the ALTER TABLE failed before its commit."""
    operation = Operation("", "shortened_read", criticality=15, timeout=LONG_VALIDITY_SECONDS)
    status = "aborted"
    with session.open_transaction(operation, is_interactive=True) as execute:
        rows = execute("SELECT sampled_at FROM audit_signal WHERE site = 1 AND id = 0", ())
        operation.sample_times = [row[0].timestamp() for row in rows]
        script = f"ALTER TABLE audit_signal SET (valid_for = '{VALID_FOR_SECONDS}s')"
        status, _ = apply_script(client, script)
        time.sleep(VALID_FOR_SECONDS)
        operation.commit_sent_at = time.time()
    return [operation] if status == "committed" else []


def follow_cursors(should_stop: ShouldStop, target: Target, role: str) -> History:
    """Resume each site's cursor in turn, and acknowledge only a prefix of the received records."""
    history = History()
    generator = random.Random(f"{target.seed}/cursors")
    client = _connect_client(target, 0, role=role, request_timeout=2)
    origins: dict[int, int] = {}
    while not should_stop():
        session = CursorSession(len(history.cursor_sessions) % target.site_count)
        history.cursor_sessions.append(session)
        try:
            with client.follow_changes(session.site, 0, cursor="audit") as stream:
                origin = origins.setdefault(session.site, stream.start_sequence)
                _consume_records(stream, session, origin, generator)
        except firmdb.InvalidRequestError:
            raise
        except firmdb.Error:
            pass
        time.sleep(0.02)
    return history


def drain_cursor(target: Target, site: int, role: str) -> CursorSession:
    """Read the unacknowledged records. Requires that nothing writes."""
    session = CursorSession(site)
    client = _connect_client(target, site, role=role)
    with client.follow_changes(site, 0, cursor="audit", raise_on_silence=False) as stream:
        try:
            while record := stream.read_record(timeout=_CURSOR_IDLE_SECONDS):
                session.processed_changes.append(_get_identity(record))
        except firmdb.StreamGapError:
            session.has_gap = True
    return session


def _get_identity(change: firmdb.Change) -> Row:
    return StreamedChange(change.transaction_id, change.table, False, change.row).get_identity()


def _consume_records(
    stream: firmdb.Stream[firmdb.Change],
    session: CursorSession,
    origin: int,
    generator: random.Random,
) -> None:
    records = []
    end_time = time.monotonic() + _CURSOR_SESSION_SECONDS
    try:
        while record := stream.read_record(timeout=max(0, end_time - time.monotonic())):
            records.append(record)
            session.sequences.append(record.sequence - origin)
    except firmdb.StreamGapError as gap:
        session.acknowledged_sequence = gap.first_sequence + gap.missed_count - 1 - origin
        session.has_gap = True
        stream.acknowledge(gap)
    else:
        if not records:
            return
        processed = generator.choice(records[-5:])
        session.acknowledged_sequence = processed.sequence - origin
        session.processed_changes = [
            _get_identity(record) for record in records if record.sequence <= processed.sequence
        ]
        stream.acknowledge(processed)
    session.is_confirmed = True

"""What the audit records. Times are seconds on this machine's wall clock, which no fault moves."""

import math
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeAlias

VALID_FOR_SECONDS = 0.4
# ALTER TABLE alternates the `valid_for` of audit_signal between this and VALID_FOR_SECONDS.
LONG_VALIDITY_SECONDS = 1.2
PICKUP_DELAY_SECONDS = 0.1
HOLD_OFF_SECONDS = 0.5
SCHEMES = ("pickup", "previous", "hysteresis", "shadow", "hold_off", "arming")
EVENT_LOG_CRITICALITY = 15
ADDED_COLUMN_DEFAULT = 1
ADDED_COLUMN_VALUE = 2
# The columns of audit_counter before the first ALTER TABLE.
COUNTER_COLUMN_COUNT = 3
INITIAL_BALANCE = 50
METERS_PER_SITE = 1000
# All transactions write the first meters of each site, and only wide updates the others.
HOT_METER_COUNT = 4
WINDOW_SECONDS = 0.5
# The rules of flows.sql fire at the samples whose numbers are multiples of these.
WINDOW_PERIOD = 4
STEP_PERIOD = 16
STEP_DELAY_SECONDS = (0.15, 0.9)
SELECTED_FEEDER_COUNT = 3
ALL_FEEDER_COUNT = 5
STREAMED_TABLES = ("audit_list", "audit_account", "audit_receipt", "audit_log")

Row: TypeAlias = tuple[Any, ...]
_TRANSIENT_REASONS = (
    "overload",
    "conflict",
    "superseded",
    "deadline_missed",
    "leader_changed",
    "site_unreachable",
)


class Violation(NamedTuple):
    kind: str
    description: str


class Meter(NamedTuple):
    """A row of audit_meter."""

    site: int
    id: int
    token: str = "initial"
    total: int = 0
    energy: float = 50.0
    level: int = 0
    stage: int = 0
    sample: int = 0


def list_initial_meters(site: int) -> list[Meter]:
    return [Meter(site, index, stage=int(index % 4 == 3)) for index in range(METERS_PER_SITE)]


@dataclass
class Operation:
    """One client transaction. `token` is unique, and is the value that it writes."""

    token: str
    kind: str
    client: str = ""
    home_site: int = 0
    criticality: int = 0
    timeout: float = 1.0
    started_at: float = 0.0
    # The client sent nothing that could commit before this time.
    commit_sent_at: float = 0.0
    # An upper bound of the time from which `timeout` counts.
    first_reply_at: float = 0.0
    ended_at: float = 0.0
    status: str = "committed"
    reason: str = ""
    transaction_id: str | None = None
    # What get_outcome reported after outcome_unknown: a status, or "not_retained".
    resolution: str | None = None
    # Pairs of a list id and the tokens that it had.
    list_reads: list[tuple[int, list[str]]] = field(default_factory=list)
    appended_ids: list[int] = field(default_factory=list)
    # Rows of (site, account, amount).
    balance_changes: list[Row] = field(default_factory=list)
    balances: list[Row] = field(default_factory=list)
    sample_times: list[float] = field(default_factory=list)
    sensor_count: int = 0
    skipped_sites: list[int] = field(default_factory=list)
    # The meters that its arguments name, and the number that it adds or assigns.
    meter_keys: list[tuple[int, int]] = field(default_factory=list)
    amount: float = 0
    meter_reads: list[Meter] = field(default_factory=list)
    # From its answer or from get_outcome, for the transactions of meter_transactions.py.
    result_rows: list[Row] | None = None
    # The site, and the exclusive start and inclusive end of the sample times.
    history_range: tuple[float, ...] | None = None
    entry_sites: list[int] = field(default_factory=list)

    @property
    def is_unresolved(self) -> bool:
        """get_outcome has not yet supplied the status or the rows that the answer lacked."""
        is_incomplete = self.status == "outcome_unknown" or self.reason == "result_unavailable"
        return is_incomplete and not self.resolution


class FlowSample(NamedTuple):
    """One sample of all of a site's sensors in audit_flow. If not accepted, it may be stored."""

    site: int
    number: int
    value: float
    episode: int
    sampled_at: float
    answered_at: float
    is_accepted: bool


class Sample(NamedTuple):
    """One sample of all of a site's sensors in audit_signal. If not accepted, it may be stored."""

    site: int
    number: int
    level: int
    sampled_at: float
    answered_at: float
    is_accepted: bool


class Firing(NamedTuple):
    """The arguments of a procedure in schemes.sql."""

    site: int
    scheme: str
    sample: int
    old_sample: int | None


class Burst(NamedTuple):
    """Samples of one sensor, of which the site ignored some. Only `event_index` is in `episode`."""

    site: int
    episode: str
    event_index: int
    accepted_count: int
    ignored_count: int
    # When the feed sent its last accepted sample before the burst.
    previous_sample_at: float
    started_at: float
    ended_at: float


class Silence(NamedTuple):
    """The time after one sample of audit_sensor, until that sensor's next."""

    site: int
    sensor: int
    sampled_at: float


class ArmingWindow(NamedTuple):
    """From when `site` was seen to have a change of audit_arming until the next one was sent."""

    site: int
    is_armed: bool
    started_at: float
    ended_at: float


@dataclass
class AddedColumn:
    name: str
    status: str
    # The status of the transaction that set the column to ADDED_COLUMN_VALUE.
    update_status: str
    # The distinct values in that transaction's rows. Empty if the column does not exist.
    final_values: list[Any] = field(default_factory=list)
    # When ALTER TABLE returned without naming a site that lacks the column.
    adopted_at: float = math.inf


@dataclass
class CursorSession:
    """One subscription to a site's cursor. Sequences are counted as in StreamLog."""

    site: int
    sequences: list[int] = field(default_factory=list)
    acknowledged_sequence: int = -1
    is_confirmed: bool = False
    # get_identity() of each record that it tried to acknowledge, or read after the last write.
    processed_changes: list[Row] = field(default_factory=list)
    has_gap: bool = False


@dataclass
class StreamedOutcome:
    transaction_id: str
    status: str
    parent_id: str | None = None
    # For a triggered transaction, "site/sensor/episode:role".
    token: str = ""
    # A child that its site refused without a handoff, possibly of an attempt that aborted.
    lacks_handoff: bool = False
    # Replaces `token` for a transaction of schemes.sql.
    firing: Firing | None = None
    procedure: str = ""
    criticality: int = 0
    reason: str = ""
    message: str = ""
    # Replaces `token` for a firing of audit_expiry_once.
    silence: Silence | None = None
    # The site whose stream has the record.
    site: int = 0
    event_time: float = 0.0
    received_at: float = field(default=0.0, compare=False)
    # The rules that overload made the site skip for the sample at `event_time`.
    skipped_rules: tuple[str, ...] = ()
    # Replaces `token` for a transaction of flows.sql or meters.sql. The first is a site.
    arguments: Row = ()

    def get_identity(self) -> Row:
        return (self.transaction_id, self.status)

    @property
    def is_abandonment(self) -> bool:
        """It reports no transaction, and its only argument is an idempotency key."""
        return self.reason == "retry_abandoned"

    @property
    def is_interrupted(self) -> bool:
        """The server says that a restart has made it fail. check_restarts.py verifies that."""
        return self.status != "committed" and self.message.endswith("with a restart of a site")

    @property
    def is_transient_failure(self) -> bool:
        """After it, a `once` rule stays due unless the firing has written: docs/rules.md."""
        return self.status in ("aborted", "refused") and self.reason in _TRANSIENT_REASONS


@dataclass
class StreamedChange:
    transaction_id: str
    table: str
    is_delete: bool
    row: Row

    def get_identity(self) -> Row:
        return (self.transaction_id, self.table, self.row[:2])


@dataclass
class StreamLog:
    """One subscription from the first record, from which `sequences` are counted."""

    site: int
    kind: str
    sequences: list[int] = field(default_factory=list)
    records: list[StreamedOutcome | StreamedChange] = field(default_factory=list)
    missed_count: int = 0
    is_filtered: bool = False

    def get_end_sequence(self) -> int:
        return self.sequences[-1] + 1 if self.sequences else 0


@dataclass
class Interval:
    started_at: float
    ended_at: float
    description: str = ""
    # For a fault, the sites whose clients may reach no deciding quorum.
    isolated_sites: list[int] = field(default_factory=list)
    # The offset of all clocks of `isolated_sites`, in seconds, until the fault corrected them.
    clock_step: float = 0.0
    clock_stepped_at: float = 0.0
    clock_corrected_at: float = 0.0
    # The sites of which the fault restarted a majority of the replicas, and any replica.
    restarted_sites: list[int] = field(default_factory=list)
    partly_restarted_sites: list[int] = field(default_factory=list)

    def measure_overlap(self, start: float, end: float) -> float:
        return max(0.0, min(end, self.ended_at) - max(start, self.started_at))


@dataclass
class Recovery:
    site: int
    source: str
    # The source must have every commit that was acknowledged before this time.
    source_taken_at: float
    ended_at: float
    report: str = field(repr=False)
    operations: list[Operation] = field(default_factory=list, repr=False)
    # The rows of audit_entry afterwards.
    entries: list[Row] = field(default_factory=list, repr=False)


@dataclass
class OverdueLock:
    site: int
    transaction_id: str
    deadline: float
    # The start of the query that found the lock.
    seen_at: float


@dataclass
class StormSecond:
    """The storm's results in one second, in the column order of firmdb-bench's progress table."""

    reading_count: int = 0
    committed_check_count: int = 0
    failed_check_count: int = 0
    committed_action_count: int = 0
    # When the generator printed the row.
    ended_at: float = 0.0

    def compute_check_commit_share(self) -> float:
        check_count = self.committed_check_count + self.failed_check_count
        return self.committed_check_count / max(check_count, 1)


@dataclass
class History:
    operations: list[Operation] = field(default_factory=list)
    overdue_locks: list[OverdueLock] = field(default_factory=list)
    # "site/sensor/episode" of each episode of the `once` rule with an acknowledged sample.
    acknowledged_episodes: list[str] = field(default_factory=list)
    ignored_bursts: list[Burst] = field(default_factory=list)
    # For each sensor of audit_sensor, the last sample that was reported as accepted.
    final_silences: list[Silence] = field(default_factory=list)
    samples: list[Sample] = field(default_factory=list)
    flow_samples: list[FlowSample] = field(default_factory=list)
    recoveries: list[Recovery] = field(default_factory=list)
    # Two subscriptions can number the records of these sites differently.
    sharded_sites: list[int] = field(default_factory=list)
    has_meter_rules: bool = False
    arming_windows: list[ArmingWindow] = field(default_factory=list)
    added_columns: list[AddedColumn] = field(default_factory=list)
    # Transactions during which ALTER TABLE shortened their reading's `valid_for`.
    shortened_reads: list[Operation] = field(default_factory=list)
    cursor_sessions: list[CursorSession] = field(default_factory=list)
    streams: list[StreamLog] = field(default_factory=list)
    faults: list[Interval] = field(default_factory=list)
    client_stalls: list[Interval] = field(default_factory=list)
    server_stalls: list[Interval] = field(default_factory=list)
    disk_stalls: list[Interval] = field(default_factory=list)
    storm_seconds: list[StormSecond] = field(default_factory=list)
    # The readings and actions that the storm's workload offers in each second.
    planned_storm_rates: tuple[int, ...] = (0, 0)
    failures: list[str] = field(default_factory=list)
    # When the build that --upgrade-to names had started. The timing checks judge only that build.
    upgraded_at: float = -math.inf
    # The remaining fields are read after a last power loss of every node.
    replayed_streams: list[StreamLog] = field(default_factory=list)
    final_rows: dict[str, list[Row]] = field(default_factory=dict)
    # For the token of each DDL script, whether each site has each of its objects.
    final_definitions: dict[str, list[bool]] = field(default_factory=dict)

    def add_records(self, other: "History") -> None:
        for name, records in vars(other).items():
            if name == "streams":
                self.continue_streams(records)
            elif isinstance(records, list):
                getattr(self, name).extend(records)

    def get_final_rows(self, table: str) -> list[Row]:
        return self.final_rows.get(table, [])

    def list_complete_sites(self, kind: str) -> set[int]:
        """Return the sites whose stream of `kind` reported no gap."""
        streams = (stream for stream in self.streams if stream.kind == kind)
        return {stream.site for stream in streams if stream.missed_count == 0}

    def continue_streams(self, streams: list[StreamLog]) -> None:
        """Append each of `streams` to the subscription to the same stream, if there is one."""
        earlier_streams = {(stream.site, stream.kind): stream for stream in self.streams}
        for stream in streams:
            if earlier := earlier_streams.get((stream.site, stream.kind)):
                earlier.sequences += stream.sequences
                earlier.records += stream.records
                earlier.missed_count += stream.missed_count
            else:
                self.streams.append(stream)

    def get_clock_step(self, sites: list[int], start: float, end: float) -> float:
        """Return the size of the largest step of one of `sites` between `start` and `end`."""
        steps = (
            abs(fault.clock_step)
            for fault in self.faults
            if fault.measure_overlap(start, end) and set(sites) & set(fault.isolated_sites)
        )
        return max(steps, default=0.0)

    def get_recovery_time(self) -> float:
        """Return the time before which a recovered site may have lost samples and firings."""
        return max((recovery.ended_at for recovery in self.recoveries), default=-math.inf)

    def list_all_operations(self) -> list[Operation]:
        return [
            each for recovery in self.recoveries for each in recovery.operations
        ] + self.operations

    def list_committed(self) -> list[Operation]:
        return [operation for operation in self.operations if operation.status == "committed"]

    def list_changes(self) -> list[StreamedChange]:
        records = (record for stream in self.streams for record in stream.records)
        return [record for record in records if isinstance(record, StreamedChange)]

    def list_outcomes(self) -> list[StreamedOutcome]:
        """Omit the outcome_unknown records, each of which precedes a final one."""
        records = (record for stream in self.streams for record in stream.records)
        outcomes = (record for record in records if isinstance(record, StreamedOutcome))
        return [outcome for outcome in outcomes if outcome.status != "outcome_unknown"]

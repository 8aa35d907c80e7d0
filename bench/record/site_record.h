// What the client at one site observed during a run. Times are offsets from the end of warm-up.
// The structs are encoded by base/codec.h when a generator sends them to `firmdb-bench merge`.
#pragma once

#include <vector>

#include "base/actor.h"
#include "bench/workload/trace.h"
#include "firmdb/client_types.h"

namespace firmdb::bench {

struct Interval {
  Duration begin{};
  Duration end{};

  /// Both ends are inclusive.
  [[nodiscard]] bool overlaps(const Interval& other) const {
    return begin <= other.end && other.begin <= end;
  }
};

struct ReadingRecord {
  Duration sampled_at{};
  Timestamp version{};
  SensorIndex sensor = 0;
};

struct AnswerRecord {
  TransactionId id;
  /// On the generator's clock.
  Duration answered_at{};
  /// On the site's clock.
  Duration decided_at{};
  Timestamp timestamp{};
  /// The readings used are SiteRecord::readings[first_reading, first_reading + reading_count).
  std::uint32_t first_reading = 0;
  std::uint16_t reading_count = 0;
  Status status = Status::kOutcomeUnknown;
  Reason reason = Reason::kNone;
};

/// Decision::timeline in microseconds; `started_us` counts from the event time, the others from
/// `started_us`.
struct StageTimes {
  std::int32_t started_us = 0;
  std::int32_t executed_us = 0;
  std::int32_t voted_us = 0;
  std::int32_t proposed_us = 0;
};

StageTimes to_stage_times(const Timeline& timeline, WallTime event_time);

/// The outcome of a firing check or of an action.
struct FiredRecord {
  AnswerRecord answer;
  /// Zero for a check.
  TransactionId parent;
  Duration event_time{};
  StageTimes stages;
  /// The SensorIndex of a check, or the ActionIndex of an action.
  std::uint32_t subject = 0;
  std::uint8_t attempt_count = 0;
};

/// One attempt of a transaction that the client submitted.
struct SubmittedRecord {
  AnswerRecord answer;
  /// The scheduled time, also if the generator was late.
  Duration start{};
  /// Index into SiteTrace::check_times or Trace::background.
  std::uint32_t subject = 0;
  std::uint16_t retry_count = 0;
  /// The sum of the readings that a committed check returned.
  std::int64_t total = 0;
};

/// A row of the key table.
struct KeyState {
  std::int64_t used = 0;
  std::int64_t balance = 0;
  /// With `writer_time`, the id that the last writer stored.
  std::int32_t writer = 0;
  std::uint32_t index = 0;
  Duration writer_time{};
};

struct ChangeRecord {
  TransactionId transaction;
  Timestamp timestamp{};
  KeyState row;
};

/// A firing of the threshold rule, whatever its outcome.
struct CrossingRecord {
  TransactionId parent;
  KeyId key;
  std::int64_t old_used = 0;
  std::int64_t new_used = 0;
};

struct ShedRecord {
  AnswerRecord answer;
  Duration start{};
  /// One more than its index in list_shed_times().
  std::int64_t number = 0;
  std::uint64_t row_count = 0;
  StageTimes stages;
  std::uint8_t attempt_count = 0;
};

/// The changes at one site by which one transaction stored the `number` of a shed.
struct ShedChanges {
  TransactionId transaction;
  Timestamp timestamp{};
  std::int64_t number = 0;
  std::uint32_t row_count = 0;
  /// Of those, the rows of a later stage, and those whose previous change has a higher timestamp.
  std::uint32_t wrong_row_count = 0;
  /// When the last one arrived.
  Duration delivered_at{};
};

/// A row that a background transaction read.
struct KeyRead {
  TransactionId transaction;
  SiteId site = 0;
  KeyState row;
};

/// A lowest-criticality transaction that locks and writes the keys [first_key, last_key].
struct ProbeRecord {
  AnswerRecord answer;
  /// From its start to its deadline.
  Interval interval;
  std::uint32_t first_key = 0;
  std::uint32_t last_key = 0;
  /// False if other work may have held the keys legitimately, so that a failure proves nothing.
  bool is_conclusive = false;
};

struct LockHolder {
  TransactionId id;
  /// As the server reports it, which may be earlier than the workload's deadline.
  Duration deadline{};
};

/// For a probe or an audit during a fault.
inline constexpr Duration kLockQueryTimeout = std::chrono::milliseconds(250);

/// A query of firmdb_locks during a fault.
struct LockAudit {
  Duration time{};
  /// The holders whose deadline was more than kAnswerGrace before the query.
  std::vector<LockHolder> holders;
  /// False if the query did not commit within kLockQueryTimeout.
  bool is_answered = true;
};

struct UsageSample {
  Duration time{};
  std::uint64_t resident_bytes = 0;
  /// These two are cumulative.
  Duration cpu_time{};
  std::uint64_t written_bytes = 0;
  /// The part of `cpu_time` since the process started that it spent in the kernel; 0 for a node
  /// that the benchmark did not start.
  Duration kernel_time{};
  /// nullopt if the node was not asked, or did not answer.
  std::optional<bool> is_leader;
};

/// Cumulative times of the generator's machine.
struct HostSample {
  Duration time{};
  /// Summed over all CPUs: the time for which the hypervisor kept them waiting.
  Duration steal_time{};
  Duration generator_cpu_time{};
};

struct Freeze {
  Duration scheduled_length{};
  /// From SIGSTOP to SIGCONT.
  Duration length{};
};

/// What the injector did for all `stalls` faults.
struct StallRecord {
  /// The sum of each fault's duration times its number of processes.
  Duration process_time{};
  std::vector<Freeze> freezes;
};

/// A node that a fault was applied to.
struct FaultTargetRecord {
  std::uint32_t fault_index = 0;
  NodeId node;
};

inline constexpr Duration kBareRoundInterval = std::chrono::milliseconds(10);
inline constexpr Duration kNoBareReply = Duration::max();

/// The times that the steps of a commit took without a database, or kNoBareReply.
struct BareRound {
  /// The slowest of three neighbors.
  Duration votes{};
  /// The first of the two nearest sites.
  Duration witness{};
  /// A durable write on a majority of the site's replicas' hosts.
  Duration log_write{};
};

struct BareRecord {
  SiteId site = 0;
  /// The time of the first round, which precedes the warm-up.
  Duration start{};
  std::vector<BareRound> rounds;
};

/// The result of a `destroy` fault.
struct RecoveryRecord {
  std::uint32_t fault_index = 0;
  SiteId site = 0;
  /// The site has lost its commits between these two.
  Timestamp backup_timestamp{};
  Timestamp restart_timestamp{};
  /// From the start of the new nodes until the site serves.
  Duration duration{};
  /// From the command's report.
  std::vector<TransactionId> half_lost_ids;
  std::vector<TransactionId> lost_ids;
};

/// What one host of a deployed run measured, apart from its generator's sites.
struct HostRecord {
  std::string name;
  /// If not empty, the host could not complete the run, and its record has nothing else.
  std::string failure;
  bool emulates_network = false;
  /// Bounds on the host's wall clock minus that of node 0.0, before and after the run.
  std::vector<Interval> clock_offsets;
  /// Summed over all CPUs, from the start of warm-up to the last deadline.
  Duration steal_time{};
  std::vector<FaultTargetRecord> fault_targets;
  std::vector<BareRecord> bare_records;
};

struct NodeRecord {
  /// In time order; empty if the node's usage cannot be measured.
  std::vector<UsageSample> samples;
  /// At the end of the run; 0 for a node that the benchmark did not start.
  std::uint64_t disk_bytes = 0;
  /// At the end of warm-up and of the run; nullopt if the node did not answer.
  std::optional<NodeStatus> initial_status;
  std::optional<NodeStatus> final_status;
  /// At both ends of find_peak().
  std::optional<NodeStatus> peak_start_status;
  std::optional<NodeStatus> peak_end_status;
};

/// The interval between two samples of the nodes' usage.
inline constexpr Duration kSampleInterval = std::chrono::milliseconds(500);

/// The phase with the most actions, extended to multiples of kSampleInterval.
Interval find_peak(const Workload& workload);

/// The value of the first sample called `name`.
std::optional<double> find_metric(const NodeStatus& status, std::string_view name);

struct SiteRecord {
  SiteId site = 0;
  /// These four are in order of arrival.
  std::vector<FiredRecord> firing_checks;
  std::vector<FiredRecord> actions;
  std::vector<SubmittedRecord> checks;
  std::vector<SubmittedRecord> background;
  std::vector<KeyRead> background_reads;
  std::vector<CrossingRecord> crossings;
  std::vector<ShedRecord> sheds;
  std::vector<ShedChanges> shed_changes;
  std::vector<ProbeRecord> probes;
  std::vector<LockAudit> lock_audits;
  /// The outcome_unknown records of fired transactions on the outcome stream. Their real outcomes
  /// are in `firing_checks` and `actions`.
  std::vector<AnswerRecord> unknown_notices;
  /// What get_outcome() later returned for the submitted transactions answered with
  /// outcome_unknown.
  std::vector<AnswerRecord> resolutions;
  std::vector<ReadingRecord> readings;
  /// The change stream of the site's keys, without `shed_changes`.
  std::vector<ChangeRecord> changes;
  std::vector<KeyState> final_rows;
  /// The long periods in which readings were outstanding and none was acknowledged.
  std::vector<Interval> ingest_gaps;
  /// Entry n counts the requests and readings sent n * kSendLagResolution after their scheduled
  /// time; the last entry also counts all later ones.
  std::vector<std::uint64_t> send_lag_counts;
  /// Indexed as by ClusterSpec::get_node().
  std::vector<NodeRecord> nodes;
  std::uint64_t published_count = 0;
  /// Readings that were rejected or never acknowledged.
  std::uint64_t unacknowledged_count = 0;
  /// Stream records that the site no longer retained when the client asked for them.
  std::uint64_t missed_record_count = 0;
};

/// Returns an empty record whose large lists have room for the whole run, with their pages mapped,
/// so that recording causes no reallocation or page fault on an I/O thread.
SiteRecord allocate_record(const Trace& trace, SiteId site);

inline constexpr Duration kSendLagResolution = std::chrono::microseconds(50);

/// Indexed by SiteId.
using RunRecord = std::vector<SiteRecord>;

}  // namespace firmdb::bench

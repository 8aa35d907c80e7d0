// The state that a home leader keeps in memory for a transaction without a recorded outcome.
#pragma once

#include "program/write_set.h"
#include "sched/cost_table.h"
#include "sched/credit_pool.h"
#include "txn/catalog_cache.h"
#include "txn/lock_plan.h"
#include "txn/written_rows.h"

namespace firmdb::txn {

using state::AttemptId;

enum class Stage : std::uint8_t {
  /// Waits for a client request.
  kIdle,
  kAwaitingCredit,
  kQueued,
  kAwaitingCatalog,
  /// Its run is on the background thread, or waits for it.
  kRunningInBackground,
  kReading,
  /// Forced wait for a reading's next sample.
  kAwaitingSample,
  /// Writes nothing, and waits for its undecided parent.
  kExecuted,
  kValidating,
  /// Waits for a barrier before a read result goes to the client.
  kConfirming,
  /// Waits for the Decider, which has the stages of its slot.
  kDeciding,
  // From here on it has a verdict.
  /// Failed, but fires only if its undecided parent commits.
  kAwaitingParent,
  /// The FinishRecord is appended.
  kRecording,
};

enum class ParentState : std::uint8_t {
  /// Also for a root, and for a child whose records follow its parent's FinishRecord.
  kLogged,
  kUndecided,
  kCommitAppended,
};

/// How a transaction's attempts speculate. It only advances.
enum class SpeculationMode : std::uint8_t {
  /// An attempt with a predicted branch neither waits nor preempts.
  kYielding,
  /// It has yielded or failed, so the next attempt reads the rows of its conditions, without locks.
  kConfirming,
  /// The predictions are as new as an exact attempt's reads, so its attempts count as exact ones.
  kConfirmed,
};

struct ValidatingShard {
  ShardId shard{};
  bool is_reply_pending = false;
  bool is_participant = false;
  bool needs_bounds = false;
  absl::InlinedVector<site::ShareBounds, 1> share_bounds;
  /// These two are the site::Validate::first_read of the current request and of the next, if any.
  std::uint32_t first_read = 0;
  std::optional<std::uint32_t> next_read;
  std::optional<site::LockCheck> lock_check;
};

/// The latest round of requests of an attempt that has optional reads.
struct RequestRound {
  MonotonicTime started_at;
  /// Until the control point.
  Duration time_left{};
  /// How long the requests may wait for their block to fill.
  Duration send_delay{};
  /// When to look for sites that have not answered.
  MonotonicTime check_at = MonotonicTime::max();
  /// The sites that have reported a wait for another transaction.
  state::ShardList waiting_shards;
};

struct PredictedChild {
  std::uint32_t position = 0;
  state::Firing firing;
  /// Set once the parent is known to have triggered the same firing.
  std::optional<state::Lineage> triggered_lineage;
};

/// The writes of an attempt as its commit needs them.
struct SplitWrites {
  program::WriteSet writes;
  WrittenRows rows;
};

/// The timestamp locks of an attempt, whose snapshot is also its commit timestamp.
struct TimestampLocks {
  /// See site::Read::commit_lead.
  Duration lead{};
  /// By how much Transaction::control_point is earlier while the grants are awaited.
  Duration reserved_time{};
  /// Those that have been asked for locks, and not yet to release them.
  state::ShardList shards;
  /// Those of `shards` whose grant is awaited.
  state::ShardList pending_shards;
  /// The tables that a shard has locked, apart from the rows that others use.
  LockPlan::TableGrants tables;
  /// The highest of the grants.
  Timestamp timestamp{};
  /// Transaction::episode at the request, which has its fences.
  std::shared_ptr<const state::EpisodeLink> episode;
  /// All locks are granted at or below the snapshot, so the program can run.
  bool is_complete = false;
};

/// What an attempt has only if it is interpreted, is validated or ends without the Decider.
struct Run {
  /// Set for an interpreted attempt.
  std::optional<AttemptId> reader;
  /// The latest deadline in any request of `reader`. A commit or a clock step shortens the
  /// header's.
  WallTime reader_deadline;
  Timestamp snapshot{};
  /// The site had adopted a later catalog than the transaction's when `snapshot` was chosen.
  bool has_outdated_catalog = false;
  ReadSet reads;
  std::unique_ptr<TimestampLocks> timestamp_locks;
  /// The expiries in `reads` and `effects` may be this much too late: they precede a backward step
  /// of site time, or come from a site whose clock is ahead.
  Duration expiry_lead{};
  /// When the first run of the current statement or call started.
  std::optional<MonotonicTime> started_at;
  /// The runs on the same rows after a reading turned out to expire before the commit.
  std::uint8_t rerun_count = 0;
  /// Added to Transaction::freshness_margin for the time that such a run takes.
  Duration rerun_margin{};
  /// See program::ExecutionContext for these two.
  std::vector<program::TableValidity> newer_validities;
  WallTime latest_event_time = WallTime::max();
  RequestRound round;
  /// See Execution::report_partial_grant().
  bool has_reported_grant = false;
  /// Covers the reads of the home site that bypassed its ReadService.
  site::Barrier barrier;
  program::Effects effects;
  ResultSet result;
  /// The result of a background run, until the transaction's next task takes it.
  std::unique_ptr<program::ExecutionResult> background_result;
  /// Set if that run has split many `effects.writes`, until their commit begins.
  std::unique_ptr<SplitWrites> split_writes;
  /// Set from a statement's first paged scan to its end. All those runs are in the background.
  std::shared_ptr<program::PagedScans> paged_scans;
  /// Consecutive background runs that lacked rows of the home site.
  std::uint8_t local_miss_count = 0;
  /// The program's error, reported once the reads that led to it are validated.
  std::optional<Error> error;
  std::optional<program::AwaitedReading> awaited_reading;
  std::vector<ValidatingShard> validating_shards;
  /// For a block's latest statement that locked rows: site::LockCheck::read_count, and the
  /// timestamp at which all those rows are current.
  std::uint32_t locked_read_count = 0;
  Timestamp statement_timestamp{};
  state::Completion completion;
  /// For each child in `completion`, until it starts.
  std::vector<TransactionInfo> child_infos;
  /// Parallel children that started before this attempt was decided.
  std::vector<TransactionId> early_children;
  /// Set if the attempt triggers children, until they start early.
  WrittenRows written_rows;
  /// An attempt with a slot discards `early_children` if it is not proposed by then.
  MonotonicTime overdue_at;
  /// While `early_children` are only predicted: what each was started as, by position.
  std::vector<PredictedChild> predicted_children;
  state::Verdict verdict;

  /// Sets `completion.output`.
  void encode_output(ByteWriter& scratch) { encode_output(effects.readings, scratch); }
  void encode_output(const program::UsedReadings& readings, ByteWriter& scratch) {
    scratch.clear();
    readings.encode(scratch);
    encode_to(scratch, result);
    completion.output = scratch.get_view();
  }
};

struct Attempt {
  /// Its `id` is the slot while the Decider has the attempt, and otherwise the reader's, if any.
  state::AttemptHeader header;
  bool has_started = false;
  /// Its reads or writes follow from program::Effects::has_predicted_branch, which no read has
  /// confirmed.
  bool has_predicted_branch = false;
  /// The largest read timestamp so far, and in validation the commit timestamp.
  Timestamp timestamp{};
  std::unique_ptr<Run> run;
  /// From its prepare on, if a change of these tables' rules must abort the attempt.
  absl::InlinedVector<program::TableId, 4> rule_checked_tables;

  Run& get_run() { return run ? *run : *(run = std::make_unique<Run>()); }
  [[nodiscard]] Duration get_expiry_lead() const { return run ? run->expiry_lead : Duration(); }
};

struct ClientRequest {
  PeerId peer{};
  protocol::ExecuteMode mode = protocol::ExecuteMode::kCall;
  std::uint32_t step = 0;
  /// Owned by `role_catalog` if that is set, and otherwise by Transaction::catalog.
  const program::Role* role = nullptr;
  CatalogPointer role_catalog;
  bool is_read_only = false;
  /// The client knows that, so it can answer `aborted` by itself if this site fails.
  bool is_declared_read_only = false;
  /// The compiled SQL of the current step.
  std::shared_ptr<const program::Program> statement;
  /// The reply to the last statement. It is empty while it is encoded in the background.
  std::shared_ptr<Bytes> statement_reply;
  /// Why the request cannot run. It takes effect if an earlier term's attempt aborts.
  std::optional<Error> error;
  /// See protocol::Execute.
  Timestamp min_timestamp{};
  /// list_input_shards() of the latest attempt.
  state::ShardList input_shards;

  [[nodiscard]] bool is_interactive() const { return mode >= protocol::ExecuteMode::kStatement; }
};

/// What a probe, a firing whose effects are discarded, would have done.
struct ProbeResult {
  bool has_written = false;
  std::vector<state::Firing> children;
  /// No reading or site that it has skipped was usable after this site time. The epoch if none.
  WallTime skipped_until;
  /// Probe::extension.
  Duration extension{};
};

/// It gets the error of a probe that did not run to its end, and must not call the Coordinator.
using ProbeCallback = std::function<void(std::variant<ProbeResult, Error>)>;

struct Probe {
  ProbeCallback callback;
  ProbeResult result;
  /// What extend_probe_deadline() has added.
  Duration extension{};
};

/// What Admission knows about a transaction.
struct Ticket {
  /// Its own, without any demand.
  Criticality criticality = 0;
  bool is_rule_root = false;
  /// Its program has run to its end.
  bool is_cost_complete = false;
  sched::Credits credits;
  /// 0 unless it is a root.
  sched::ProgramId program = 0;
  /// So far.
  sched::Cost cost;
};

struct Transaction {
  Stage stage = Stage::kIdle;
  ParentState parent_state = ParentState::kLogged;
  /// For the metrics; the run does not outlive the append of the outcome.
  std::uint32_t child_count = 0;
  bool needs_timer = false;
  /// Its parent has not triggered it yet.
  bool is_predicted = false;
  /// It has started early, for a parent's attempt that has a predicted branch.
  bool has_speculative_parent = false;
  TransactionInfo info;
  Ticket ticket;
  state::Lineage lineage;
  /// Siblings share an equal one.
  std::shared_ptr<const state::EpisodeLink> episode;
  std::unique_ptr<state::Contingency> contingency;
  state::Demand demand;
  /// Set for a probe, which has no log record.
  std::unique_ptr<Probe> probe;
  /// nullptr for a triggered transaction, and for an inherited one until its client resends it.
  std::unique_ptr<ClientRequest> client;

  /// Sorted. Set for a child that started before the commit of a parent that writes.
  std::shared_ptr<const WrittenRows> parent_rows;

  CatalogPointer catalog;
  /// nullptr for the commit step of an interactive transaction.
  const program::Program* program = nullptr;

  // What earlier attempts showed to be necessary.
  bool needs_exact_reads = false;
  std::uint8_t misprediction_count = 0;
  SpeculationMode speculation = SpeculationMode::kYielding;
  bool locks_all_reads = false;
  /// An attempt without writes has failed on a sensor, because its locking reads were later than
  /// its snapshot. It overrides `locks_all_reads`.
  bool avoids_locks = false;
  bool skips_recent_expiries = false;
  /// Set once an attempt has read sensors and has written.
  std::unique_ptr<LockPlan> lock_plan;
  /// That of the latest conflict, if it has had one.
  std::unique_ptr<std::string> conflict_message;
  /// Sorted. See program::ExecutionContext.
  std::vector<SiteId> skipped_sites;
  /// A reading must stay fresh this much longer to be of use.
  Duration freshness_margin{};
  /// The further time that its children need. It is set at most once.
  Duration child_freshness_margin{};

  WallTime control_point;
  MonotonicTime resend_at = MonotonicTime::max();
  MonotonicTime timer_at = MonotonicTime::max();
  Timeline timeline;
  /// For its verdict: the snapshot that it read, or at which a guard failed.
  Timestamp serialized_at{};
  Attempt attempt;

  /// Whether it lacks the time for a round of reads and then its votes, a retransmission of each,
  /// and batching.
  [[nodiscard]] bool has_short_deadline(Duration vote_time, WallTime planned_control_point) const {
    return planned_control_point - info.event_time < 5 * vote_time;
  }
  /// It runs ahead of a parent that may trigger other children.
  [[nodiscard]] bool is_guessed_child() const {
    return is_predicted || (has_speculative_parent && parent_state == ParentState::kUndecided);
  }
  void record_predicted_branch(bool has_predicted_branch) {
    attempt.has_predicted_branch |=
        has_predicted_branch && speculation == SpeculationMode::kYielding;
  }
  /// Overload is shed at such a transaction, where one refusal saves the most work.
  [[nodiscard]] bool is_new_root() const { return info.depth == 0 && timeline.attempt_count == 0; }
  /// The criticality at which it is admitted and scheduled.
  [[nodiscard]] Criticality get_criticality() const {
    return std::max(info.criticality, demand.criticality);
  }
  /// The highest of its own and its children's, which decides whether it can be superseded.
  [[nodiscard]] Criticality get_family_criticality() const {
    Criticality criticality = info.criticality;
    for (const TransactionInfo& child :
         attempt.run ? std::span(attempt.run->child_infos) : std::span<TransactionInfo>()) {
      criticality = std::max(criticality, child.criticality);
    }
    return criticality;
  }
  void merge_demand(const state::Demand& other) {
    demand.merge(other);
    if (episode && !other.fences.empty()) {
      auto link = std::make_shared<state::EpisodeLink>(*episode);
      state::merge_fences(link->extension.fences, other.fences);
      episode = std::move(link);
    }
  }
  /// What its attempt tells the sites. At 0, one in shadow mode preempts no other.
  [[nodiscard]] Criticality to_attempt_criticality(Criticality criticality) const {
    return lineage.is_shadow() ? Criticality{0} : criticality;
  }
  [[nodiscard]] Duration get_contingency_reserve() const {
    return contingency ? contingency->reserve : Duration();
  }
  [[nodiscard]] bool is_interactive() const { return client && client->is_interactive(); }
  [[nodiscard]] bool is_declared_read_only() const {
    return client && client->is_declared_read_only;
  }
  [[nodiscard]] bool is_in_statement() const {
    return client && client->mode == protocol::ExecuteMode::kStatement;
  }
  /// Returns the client's latest timestamp if the attempt's snapshot is below it. A block reads
  /// each site at that site's own clock.
  [[nodiscard]] std::optional<Timestamp> find_missed_client_timestamp() const {
    return client && client->min_timestamp > attempt.run->snapshot && !client->is_interactive()
               ? std::optional(client->min_timestamp)
               : std::nullopt;
  }
  /// Its attempt is interpreted on a snapshot that lacks its parent's writes.
  [[nodiscard]] bool precedes_parent() const {
    return parent_rows && attempt.header.parent && attempt.run;
  }
  /// Requires Stage::kReading.
  [[nodiscard]] bool awaits_rows_or_locks() const {
    const Run& run = *attempt.run;
    return run.reads.has_pending_entry() ||
           (run.timestamp_locks &&
            std::ranges::any_of(run.timestamp_locks->pending_shards, [&](ShardId shard) {
              return !std::ranges::binary_search(skipped_sites, get_site(shard));
            }));
  }
  /// Its episode counts a commit with participants as a write.
  [[nodiscard]] bool is_episode_member() const { return episode && episode->rule != 0; }
  /// It retries an episode whose root has written, so it must not write: rule 4 of docs/rules.md.
  [[nodiscard]] bool skips_writes() const {
    return episode && episode->extension.retry.has_root_written;
  }
};

}  // namespace firmdb::txn

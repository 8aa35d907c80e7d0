// Runs the attempts of this home's transactions: executes their programs, fetches and validates
// their reads, and hands those that write to the Decider. A call that takes a Transaction may end
// it.
#pragma once

#include <bitset>
#include <set>

#include "txn/admission.h"
#include "txn/decider.h"
#include "txn/firing_factory.h"
#include "txn/read_budget.h"
#include "txn/site_skipper.h"
#include "txn/speculator.h"

namespace firmdb::txn {

class Execution {
 public:
  /// The references must outlive it, and are not used during construction.
  struct Dependencies {
    site::LeaderContext& context;
    const CatalogCache& catalogs;
    FiringFactory& firings;
    Coordinator& coordinator;
    Admission& admission;
    Decider& decider;
    const participant::LockTable& locks;
  };

  explicit Execution(const Dependencies& dependencies)
      : context_(dependencies.context),
        catalogs_(dependencies.catalogs),
        firings_(dependencies.firings),
        coordinator_(dependencies.coordinator),
        admission_(dependencies.admission),
        decider_(dependencies.decider),
        locks_(dependencies.locks),
        skipper_(context_, coordinator_, decider_, readers_) {}

  // execution.cpp
  void run_transaction(Transaction& transaction);
  /// Releases the attempt's locks. Replies to its reads are ignored from now on.
  void end_reads(Attempt& attempt);
  /// `Reply` is site::ReadReply or site::Validated.
  template <typename Reply>
  void handle_replies(ShardId sender, const site::ReadBatch<Reply>& batch) {
    batch.visit_bodies([&](ByteView body) {
      if (const std::optional<Reply> reply = decode_bytes<Reply>(body)) {
        handle_reply(sender, *reply);
      } else {
        context_.node.metrics.increment(site::Counter::kMalformedMessages);
      }
    });
  }
  void handle_rejection(ShardId sender, const site::Rejection& rejection);

  // execution_timestamp_locks.cpp
  void handle_grant(ShardId sender, const site::TimestampLocked& grant);

  // execution_validation.cpp
  /// Validates an executed attempt at `attempt.timestamp` if that is needed, and then concludes it.
  void validate_attempt(Transaction& transaction, bool are_guards_promised);

  // execution_timers.cpp
  void set_initial_control_point(Transaction& transaction);
  /// Whether a new attempt would start before its control point.
  [[nodiscard]] bool has_time_to_restart(const Transaction& transaction) const;
  /// Makes the attempt's requests follow a rise of Transaction::get_criticality().
  void raise_attempt(Transaction& transaction);
  void resend_to_shard(Transaction& transaction, ShardId shard) {
    send_requests(transaction, shard, true);
  }
  /// Returns when to call it again.
  MonotonicTime poll();

  [[nodiscard]] Transaction* find_attempt(const AttemptId& id) const;
  Speculator& get_speculator() { return speculator_; }

 private:
  // execution.cpp. A function that returns false has suspended or ended the transaction.
  bool resolve_program(Transaction& transaction);
  void begin_attempt(Transaction& transaction);
  /// Gives the attempt its reader id and its snapshot.
  Run& begin_reader(Transaction& transaction);
  [[nodiscard]] program::ExecutionContext make_execution_context(
      const Transaction& transaction) const;
  /// Returns false, without any effect, if the transaction needs the interpreter.
  bool try_run_template(Transaction& transaction);
  void run_interpreter(Transaction& transaction);
  /// Returns nullopt if the run is too long for this thread.
  std::optional<program::ExecutionResult> execute_step(Transaction& transaction);
  /// Returns true if the attempt must wait for rows that its read template has requested.
  bool try_request_by_template(const Transaction& transaction,
                               const program::ExecutionContext& execution,
                               AttemptReadSource& source);
  bool charge_reads(Transaction& transaction);
  void request_rows(Transaction& transaction, bool is_first_round);
  void handle_reply(ShardId sender, const site::ReadReply& reply);
  bool should_predict_children(const Transaction& check);
  void predict_children(Transaction& check);
  void await_sample(Transaction& transaction, Error error, program::AwaitedReading reading);
  void release_locks(const Attempt& attempt);
  void handle_conflict(Transaction& transaction, ShardId sender, const program::KeyRange& rows);
  /// With `awaits_rows`, the wait for them hides a slower confirmation.
  void protect_snapshot(Run& run, bool awaits_rows);
  void end_statement(Transaction& transaction);

  // execution_timestamp_locks.cpp
  /// Uses `writes_`, and follows plan_commit(). Returns false if the attempt must run again, under
  /// timestamp locks.
  bool check_lock_plan(Transaction& transaction);
  /// A sensor that the attempt has read has failed its validation.
  void record_changed_sensor(Transaction& transaction);
  void restart_with_locks(Transaction& transaction);
  void request_timestamp_locks(Transaction& transaction);
  /// Reads the rows of the earlier attempt at `attempt.timestamp`.
  void prefetch_rows(Transaction& transaction);
  void send_lock_requests(const Transaction& transaction, std::optional<ShardId> only_shard);
  /// Returns false if the attempt must read again, at the later timestamp of a grant.
  bool finish_lock_round(Transaction& transaction);
  /// Uses `writes_`. Releases the locks at the other shards, and returns what the prepares need.
  std::optional<site::LockedTimestamp> hand_over_locks(Transaction& transaction);

  // execution_background.cpp
  struct BackgroundRun;
  void queue_background_run(Transaction& transaction);
  void start_next_background_run();
  /// Runs on a worker thread, while the shard's thread waits.
  void read_for_background_run(BackgroundRun& run, ReadSet::Entry& entry);
  void finish_background_run(BackgroundRun& run, int criticality);

  // execution_prepare.cpp. These use `writes_`.
  void commit_effects(Transaction& transaction);
  bool prepare_rule_effects(Transaction& transaction);
  void begin_commit(Transaction& transaction, const program::Effects& effects);
  /// Sets the control point, and `recovery_lead`.
  bool plan_commit(Transaction& transaction, const program::Effects& effects,
                   const state::ShardList& witnesses, WallTime data_deadline,
                   Duration& recovery_lead);
  bool check_freshness(Transaction& transaction, const program::Effects& effects,
                       Duration needed_time, WallTime data_deadline);
  bool build_completion(Transaction& transaction, WallTime data_deadline);

  // execution_validation.cpp
  /// Validates an attempt that writes nothing, once its parent is decided.
  void finish_reader(Transaction& transaction);
  /// Ends a block's statement, or reports its Run::error, once the rows that the block has read
  /// are known to be of one committed state.
  void validate_statement(Transaction& transaction);
  void conclude_statement(Transaction& transaction);
  void begin_validation(Transaction& transaction);
  void send_validations(Transaction& transaction, std::optional<ShardId> only_shard,
                        bool is_resend);
  void handle_reply(ShardId sender, const site::Validated& reply);
  void fail_guard(Transaction& transaction, std::uint32_t guard_index, Timestamp timestamp);
  void conclude_attempt(Transaction& transaction);

  // execution_timers.cpp
  /// From the initial control point to the attempt's deadline.
  [[nodiscard]] Duration estimate_initial_lead(const Transaction& transaction) const;
  void set_control_point(Transaction& transaction, WallTime deadline, Duration lead);
  /// Whether the attempt's requests to `shards` must neither preempt nor wait, if they are guesses.
  [[nodiscard]] bool can_yield(const Transaction& transaction,
                               const state::ShardList& shards) const;
  /// The time that must be left until the deadline if the attempt, whose next round goes to
  /// `shards`, is to confirm its predictions and start again.
  [[nodiscard]] Duration estimate_confirmation_time(const Transaction& transaction,
                                                    const state::ShardList& shards) const;
  /// An attempt with a predicted branch starts a round of requests to `awaited_shards`.
  void watch_predicted_round(const Transaction& transaction,
                             const state::ShardList& awaited_shards);
  void check_predicted_round(const AttemptId& id, Duration interval);
  /// Takes effect at the end of the poll, by when most transactions need no timer of their own.
  void arm_timer(Transaction& transaction);
  [[nodiscard]] Duration estimate_max_round_time(const state::ShardList& awaited_shards) const;
  /// Returns site::Read::lock_deadline for the next requests of `transaction`.
  [[nodiscard]] std::optional<WallTime> find_lock_deadline(const Transaction& transaction) const;
  /// If it has a lock and waits for another site, it soon sends its requests again, which then
  /// preempt.
  void report_partial_grant(Transaction& transaction);
  /// `parent` has a slot, and starts a round of requests to `awaited_shards`.
  void watch_early_children(Transaction& parent, const state::ShardList& awaited_shards);
  void handle_overdue_attempt(const AttemptId& id);
  void handle_timer(Transaction& transaction);
  /// Sends the current stage's unanswered requests, to `only_shard` if that is set.
  void send_requests(Transaction& transaction, std::optional<ShardId> only_shard, bool is_resend);

  [[nodiscard]] WallTime get_time() const { return context_.node.now.wall; }

  site::LeaderContext& context_;
  const CatalogCache& catalogs_;
  FiringFactory& firings_;
  Coordinator& coordinator_;
  Admission& admission_;
  Decider& decider_;
  const participant::LockTable& locks_;
  /// The interpreted attempts of this term that have not ended, by the sequence of their reader id.
  SiteSkipper::Readers readers_;
  SiteSkipper skipper_;
  ReadBudget read_budget_;
  Speculator speculator_{context_, coordinator_};
  std::uint64_t reader_count_ = 0;
  /// By Program::id, with collisions: its last call found all rows here. A read template would only
  /// add to the one run of such a call.
  std::bitset<1024> is_local_program_;
  program::WriteSet writes_;
  /// A transaction's memory may have been freed or reused when these two refer to it. Its
  /// `needs_timer` and `timer_at` tell.
  std::vector<Transaction*> unarmed_transactions_;
  sched::TimerQueue<Transaction*> timers_;
  sched::TimerQueue<AttemptId> overdue_timers_;
  /// With the arguments of check_predicted_round().
  sched::TimerQueue<std::pair<AttemptId, Duration>> prediction_timers_;
  /// The attempts that wait for the background thread, by negated criticality and deadline.
  std::set<std::tuple<int, WallTime, AttemptId>> background_queue_;
  /// Bit `i` is set while a background run has criticality `i`.
  std::uint32_t running_criticalities_ = 0;
  /// A background run's completion holds it weakly, because it can outlive the term.
  std::shared_ptr<Execution*> handle_ = std::make_shared<Execution*>(this);
};

}  // namespace firmdb::txn

// Owns the transactions homed at this site, from their start to their recorded outcome, and starts
// their children. It lasts for one term. A call that takes a Transaction may end it, so the caller
// must not use it afterwards.
#pragma once

#include "txn/execution.h"
#include "txn/result_collector.h"
#include "txn/step_scheduler.h"

namespace firmdb::txn {

/// Receives the results of client transactions. It must not call the Coordinator.
class ClientListener {
 public:
  virtual ~ClientListener() = default;

  /// The result is `transaction.attempt.run->result`.
  virtual void on_statement_done(Transaction& transaction) = 0;
  /// For a transaction that has no effect, whose answer does not wait for the log. Its readings
  /// are those of `transaction.attempt.run->effects`.
  virtual void on_decision(const Transaction& transaction, Decision decision) = 0;
  /// For any other. `decision` is encoded.
  virtual void on_logged_decision(const Transaction& transaction, Status status,
                                  ByteView decision) = 0;
  /// Its commit is logged, but on_logged_decision() waits for values that `decision` lacks.
  virtual void on_incomplete_commit(const Transaction& transaction, Decision decision) = 0;
};

class Coordinator final : private DeciderListener {
 public:
  /// Takes over the undecided attempts of earlier terms, and their firings except sensors' roots.
  Coordinator(site::LeaderContext& context, const CatalogCache& catalogs, FiringFactory& firings,
              ClientListener& listener, const participant::LockTable& locks);

  Admission& get_admission() { return admission_; }
  Execution& get_execution() { return execution_; }
  Decider& get_decider() { return decider_; }
  ResultCollector& get_results() { return results_; }
  [[nodiscard]] const Admission& get_admission() const { return admission_; }

  /// Starts a firing that is logged, or whose record is appended. A delayed step waits for its
  /// time.
  void start_firing(const state::Firing& firing, const state::Demand& demand = {});
  /// The same without any wait.
  void start_admitted_firing(const state::Firing& firing, const state::Demand& demand);
  /// Records the outcome of such a firing without running it.
  void end_firing(const state::Firing& firing, Status status, Error error);
  /// Runs `firing` with its effects discarded. `callback` is called once, unless the term ends.
  void start_probe(const state::Firing& firing, ProbeCallback callback);
  /// Applies `demand` to a started or waiting firing and to the children that it starts.
  void impose_demand(const TransactionId& id, const state::Demand& demand);
  /// Returns false after aborting a transaction that is superseded.
  bool check_demand(Transaction& transaction);

  [[nodiscard]] Transaction* find_transaction(const TransactionId& id) const {
    return transactions_.find(id);
  }
  [[nodiscard]] std::size_t get_transaction_count() const { return transactions_.size(); }
  /// A transaction with this deadline or an earlier one is past its control point.
  [[nodiscard]] WallTime get_infeasible_deadline() const;
  /// Adds an idle transaction, whose `client`, `catalog` and `program` the caller sets.
  Transaction& add_client_transaction(const TransactionId& id, Criticality criticality);

  /// False once its attempt is proposed or it has ended.
  [[nodiscard]] bool can_abort(const Transaction& transaction) const;
  /// These three require can_abort(). The first two restart a transaction whose failure may be that
  /// of a wrongly predicted branch.
  void abort_transaction(Transaction& transaction, Error error);
  void refuse_transaction(Transaction& transaction, Error error);
  /// A restart with `is_charged` is new work, so it is denied in a class that the site sheds.
  /// `is_charged` may be false only for a cause that a transaction has a few times at most.
  void restart_transaction(Transaction& transaction, Error error_if_denied, bool is_charged = true);
  /// Commits an attempt that writes nothing.
  void commit_reader(Transaction& transaction);
  void finish_statement(Transaction& transaction);
  /// Call before and after handing an attempt to the Decider.
  void record_owner(const Transaction& transaction);
  void start_early_children(Transaction& parent);
  /// Returns false if `child` has read a row that its parent replaces. It then runs again later.
  bool check_parent_rows(Transaction& child);
  void discard_early_children(Run& run);
  /// A request of the attempt has yielded: site::Cause::kPredictionBlocked.
  void handle_blocked_attempt(Transaction& transaction);
  /// `firings` are the guessed children of `check`, which cannot write and waits for its reads.
  void start_predicted_children(Transaction& check, std::vector<state::Firing> firings);
  /// Call before `check` sends another request, which might wait for their intents.
  void discard_predicted_children(Transaction& check);
  site::ChildPredictor& get_predictor(const Transaction& check);

  void resend_to_shard(ShardId shard);
  void on_firing_logged(const state::Firing& firing);
  /// For on_firing_logged().
  void prefetch_children(const state::FiringBatch& batch) const;
  void prefetch_transaction(const TransactionId& id) const {
    transactions_.prefetch(id, PrefetchStage::kBucket);
  }
  void on_outcome_logged(const TransactionId& id, const state::Verdict& verdict, ByteView decision);
  void on_catalog_compiled(const program::Catalog& latest);
  /// Site time has stepped back by `shift`.
  void handle_backward_step(Duration shift);

  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  enum class ParentStep : std::uint8_t { kPrepared, kCommitAppended, kOutcomeAppended };

  Transaction* inherit_attempt(const state::AttemptHeader& header) override;
  void on_validation_due(Transaction& owner, Timestamp timestamp,
                         bool are_guards_promised) override;
  void prefetch_owner(const Transaction& owner, PrefetchStage stage) override;
  void on_commit_appended(Transaction& owner) override {
    start_children(owner, ParentStep::kCommitAppended);
  }
  void on_attempt_aborted(Transaction& owner, WallTime voted_at, WallTime proposed_at) override;

  // coordinator.cpp
  Transaction& add_transaction(TransactionInfo&& info);
  Transaction& add_firing(const state::Firing& firing, TransactionInfo&& info);
  [[nodiscard]] bool is_shed(const Transaction& transaction) const;
  /// Returns true if the attempt, which fails for `reason`, runs again without speculation.
  bool try_repeat_speculative_failure(Transaction& transaction, Reason reason);
  void release_attempt(Transaction& transaction);
  void discard_child(Transaction& child);
  void finish_transaction(Transaction& transaction, Status status, Error error);
  void record_outcome(Transaction& transaction);
  /// Erases a transaction without counting an outcome.
  void discard_transaction(Transaction& transaction);

  // clock_step.cpp
  /// Converts the times in `info` and `lineage` to the present step offset.
  void rebase_transaction(Transaction& transaction) const;

  // coordinator_children.cpp
  void start_children(Transaction& parent, ParentStep step);
  void start_child(Transaction& parent, const state::Firing& firing, TransactionInfo&& info,
                   ParentStep step, WallTime infeasible_deadline);
  void start_parallel_child(Transaction& parent, Transaction& child, ParentStep step);
  void start_contingency(Transaction& primary);
  void refuse_late_child(Transaction& child);

  // coordinator_early_children.cpp
  /// Returns true if `child`, which has failed for `reason`, runs again after its parent.
  bool try_repeat_early_failure(Transaction& child, Reason reason);
  void run_after_parent(Transaction& child);

  // coordinator_prediction.cpp
  /// Keeps the predicted children that `check` has triggered, and discards the others.
  void adopt_predicted_children(Transaction& check);

  [[nodiscard]] WallTime get_time() const { return context_.node.now.wall; }

  site::LeaderContext& context_;
  ClientListener& listener_;
  state::StableMap<TransactionId, Transaction> transactions_;
  /// That of the latest firing with one, for its siblings.
  std::shared_ptr<const state::EpisodeLink> recent_link_;
  Decider decider_{context_, context_.state.home_blocks, *this};
  Admission admission_{context_, *this, execution_};
  Execution execution_;
  StepScheduler steps_;
  ResultCollector results_{context_, [this](const TransactionId& id, Decision decision) {
                             if (const Transaction* owner = find_transaction(id);
                                 owner != nullptr && owner->client) {
                               listener_.on_incomplete_commit(*owner, std::move(decision));
                             }
                           }};
};

}  // namespace firmdb::txn

// Decides when a transaction of this home starts: docs/overload.md. New work waits until it gets a
// credit, and is refused if that takes too long. A call that takes a Transaction may end it.
#pragma once

#include "sched/load_controller.h"
#include "sched/wait_queue.h"
#include "txn/transaction.h"

namespace firmdb::txn {

class Coordinator;
class Execution;

class Admission {
 public:
  /// `coordinator` and `execution` are not used during construction.
  Admission(site::LeaderContext& context, Coordinator& coordinator, Execution& execution)
      : context_(context), coordinator_(coordinator), execution_(execution) {}

  /// Starts a rule's firing at `criticality` once it has a credit, or records its refusal.
  void admit_firing(state::Firing firing, Criticality criticality, WallTime deadline);
  /// Does nothing unless firing `id` waits for a credit.
  void impose_demand(const TransactionId& id, const state::Demand& demand);

  /// Queues the current request of an idle transaction. A new root needs a credit first.
  void submit_transaction(Transaction& transaction) {
    submit_transaction(transaction, transaction.is_new_root());
  }
  void submit_transaction(Transaction& transaction, bool needs_credit);
  /// Queues the next run of an admitted transaction.
  void enqueue_transaction(Transaction& transaction);
  /// Makes a transaction in Stage::kAwaitingCredit idle. Does nothing to any other.
  void cancel_wait(Transaction& transaction);
  void release_credits(Transaction& transaction) {
    credits_.release_credits(transaction.ticket.credits);
  }
  /// The next firings of the rule of `root` reserve credits for as many children.
  void record_fan_out(const Transaction& root, std::size_t child_count);
  /// Returns false after refusing a transaction that `shard` cannot serve now.
  bool check_shard(Transaction& transaction, ShardId shard, bool is_sheddable);
  /// Refuses a new root that load has kept from its first run until its control point.
  bool try_refuse_overdue_root(Transaction& transaction);

  /// Logs and counts the refusal of the rule's firing `id`, which has not started.
  void record_refusal(const TransactionId& id, Criticality criticality, Error error);

  /// Whether a rule's firing or probe of `criticality` or above was refused for overload just now.
  [[nodiscard]] bool is_refusing_rules(Criticality criticality) const {
    return context_.node.now.monotonic < refusing_until_[criticality];
  }

  /// Sets NodeContext::policy and the number of credits. `work_cost` is
  /// sched::PollBudget::get_work_cost().
  void update_policy(std::chrono::nanoseconds work_cost);
  /// Starts or refuses waiting work. Returns when to call it again.
  MonotonicTime poll();
  [[nodiscard]] std::size_t count_waiting_firings() const {
    return waiters_.size() - waiting_transaction_count_;
  }
  [[nodiscard]] std::size_t get_credit_limit() const { return credits_.get_limit(); }

 private:
  struct WaitingFiring {
    state::Firing firing;
    Criticality criticality = 0;
  };
  /// An entry without a firing is a Transaction in Stage::kAwaitingCredit.
  using Waiters = sched::WaitQueue<std::optional<WaitingFiring>>;

  /// A scheduling policy that ignores criticalities has one rank.
  [[nodiscard]] Criticality get_rank(Criticality criticality) const;
  [[nodiscard]] bool has_free_credit(Criticality rank) const;
  [[nodiscard]] bool can_start(Criticality criticality) const;
  [[nodiscard]] double get_fan_out(const Transaction& transaction) const;
  /// Fills the times of `entry`. `deadline` excludes a contingency's reserve.
  void await_credit(Waiters::Entry entry, WallTime deadline);
  /// Returns the transaction of an entry that has left `waiters_`, and makes it idle.
  Transaction& resume_transaction(const Waiters::Entry& entry);
  void refuse_waiter(const Waiters::Entry& entry);
  void shed_transaction(Transaction& transaction);
  void record_rule_refusal(Criticality criticality);

  site::LeaderContext& context_;
  Coordinator& coordinator_;
  Execution& execution_;
  sched::CreditPool credits_;
  sched::LoadController controller_;
  Waiters waiters_;
  std::size_t waiting_transaction_count_ = 0;
  /// Less critical work gets no credit.
  Criticality min_rank_ = 0;
  /// By rule id: the running mean of its firings' children, if one has had any.
  absl::flat_hash_map<std::uint32_t, double> fan_outs_;
  std::array<MonotonicTime, kMaxCriticality + 1> refusing_until_{};
};

}  // namespace firmdb::txn

// Decides when a transaction of this home starts: docs/overload.md. New work waits until it gets a
// credit, and is refused if that takes too long. A call that takes a Transaction may end it.
#pragma once

#include "sched/load_controller.h"
#include "sched/poll_budget.h"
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
  /// Releases the credits of `transaction`, and records its cost for its program's next one.
  void end_transaction(Transaction& transaction);
  void record_background_run(Transaction& transaction, Duration run_time);
  /// Returns false after refusing a transaction that `shard` cannot serve now.
  bool check_shard(Transaction& transaction, ShardId shard, bool is_sheddable);
  /// Refuses a new root that load has kept from its first run until its control point.
  bool try_refuse_overdue_root(Transaction& transaction);

  /// Logs and counts the refusal of the rule's firing `id`, which has not started.
  void record_refusal(const TransactionId& id, Criticality criticality, Error error);

  /// If the client of transaction `id`, which was just submitted, should be told of a backlog: how
  /// many of its transactions like `id` wait. Otherwise 0.
  [[nodiscard]] std::size_t count_reported_waiters(const TransactionId& id) const;
  [[nodiscard]] bool has_waiting_firing(program::RuleId rule, Criticality criticality) const {
    return find_first_firing(rule, criticality) != nullptr;
  }
  /// Whether a firing of `rule` has waited for half of the time that it can wait. A further one
  /// would only displace it.
  [[nodiscard]] bool is_rule_overdue(program::RuleId rule, Criticality criticality) const;
  /// What a new transaction of `program` takes.
  [[nodiscard]] std::size_t count_credits(sched::ProgramId program) const {
    return costs_.get_cost(program).count_credits();
  }

  /// Sets NodeContext::policy and the number of credits.
  void update_policy(const sched::PollBudget& budget);
  /// Starts or refuses waiting work. Returns when to call it again.
  MonotonicTime poll();
  [[nodiscard]] std::size_t count_waiting_firings() const {
    return waiters_.size() + background_waiters_.size() - waiting_transaction_count_;
  }
  /// The firings and transactions at or above `criticality` that lack only a credit.
  [[nodiscard]] std::size_t count_waiters(Criticality criticality) const {
    return waiters_.count_entries(get_rank(criticality));
  }
  [[nodiscard]] const sched::CreditPool& get_credits() const { return credits_; }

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
  [[nodiscard]] bool uses_background(sched::ProgramId program) const;
  [[nodiscard]] bool can_start(Criticality criticality, sched::ProgramId program) const;
  /// When the background threads have time for another transaction of `rank`.
  [[nodiscard]] MonotonicTime get_background_start_time(int rank) const;
  /// Returns the waiting firing of `rule` that expires first, or nullptr.
  [[nodiscard]] const Waiters::Entry* find_first_firing(program::RuleId rule,
                                                        Criticality criticality) const;
  /// Returns the queue whose next entry can start, or nullptr.
  Waiters* find_ready_waiters();
  std::optional<Waiters::Entry> take_waiter(const TransactionId& id);
  void take_credits(Transaction& transaction, const sched::Cost& cost);
  void record_cost(const Transaction& transaction, bool is_complete);
  void run_task(Transaction& transaction);
  /// Fills the times of `entry`. `deadline` excludes a contingency's reserve.
  void await_credit(Waiters::Entry entry, sched::ProgramId program, WallTime deadline);
  /// Returns the transaction of an entry that has left its queue, and makes it idle.
  Transaction& resume_transaction(const Waiters::Entry& entry);
  void refuse_waiter(const Waiters::Entry& entry);

  site::LeaderContext& context_;
  Coordinator& coordinator_;
  Execution& execution_;
  sched::CreditPool credits_;
  sched::LoadController controller_;
  sched::CostTable costs_;
  Waiters waiters_;
  /// Those whose programs need a background thread too, which must not delay the others.
  Waiters background_waiters_;
  /// By rank: when the background runs of the admitted transactions at or above it will be done.
  std::array<MonotonicTime, kMaxCriticality + 1> background_busy_until_{};
  /// The transaction whose task runs, and NodeContext::work_count at the start of that.
  Transaction* running_transaction_ = nullptr;
  std::uint64_t first_work_count_ = 0;
  std::size_t waiting_transaction_count_ = 0;
  /// Less critical work gets no credit.
  Criticality min_rank_ = 0;
  /// Outlasts the gaps in a contact's backlog, in which every class would fill the shared CPUs.
  sched::PeakLevel contact_level_{std::chrono::milliseconds(100)};
};

}  // namespace firmdb::txn

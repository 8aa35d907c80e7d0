// Decides whether and when a transaction of this home runs: queues it, holds it or refuses it
// (docs/overload.md). A call that takes a Transaction may end it.
#pragma once

#include "sched/admission_backlog.h"
#include "txn/transaction.h"

namespace firmdb::txn {

class Coordinator;
class Execution;

using FiringBacklog = sched::AdmissionBacklog<state::Firing>;

class Admission {
 public:
  /// `coordinator` and `execution` are not used during construction.
  Admission(site::LeaderContext& context, Coordinator& coordinator, Execution& execution)
      : context_(context), coordinator_(coordinator), execution_(execution) {}

  /// Starts a rule's firing at `criticality`, or holds it while the site sheds that.
  void admit_firing(state::Firing firing, Criticality criticality, WallTime deadline);
  /// Does nothing unless firing `id` is held.
  void impose_demand(const TransactionId& id, const state::Demand& demand);

  /// Queues the current request of an idle transaction, or refuses it.
  void submit_transaction(Transaction& transaction);
  /// Queues the next run of an admitted transaction.
  void enqueue_transaction(Transaction& transaction);
  /// Returns false after refusing a transaction that `shard` cannot serve now.
  bool check_shard(Transaction& transaction, ShardId shard, bool is_sheddable);
  bool try_refuse_overdue_root(Transaction& transaction);

  /// Logs and counts the refusal of the rule's firing `id`, which has not started.
  void record_refusal(const TransactionId& id, Criticality criticality, Error error);

  /// Whether a rule's firing or probe of `criticality` or above was refused for overload just now.
  [[nodiscard]] bool is_refusing_rules(Criticality criticality) const {
    return context_.node.now.monotonic < refusing_until_[criticality];
  }

  /// Starts or refuses held firings. Returns when to call it again.
  MonotonicTime poll();
  [[nodiscard]] const FiringBacklog& get_backlog() const { return backlog_; }

 private:
  void refuse_firing(const FiringBacklog::Entry& entry);
  void shed_transaction(Transaction& transaction);
  void record_rule_refusal(Criticality criticality);
  [[nodiscard]] sched::AdmissionLevel get_level() const {
    return context_.node.policy.admission_level;
  }

  site::LeaderContext& context_;
  Coordinator& coordinator_;
  Execution& execution_;
  FiringBacklog backlog_;
  MonotonicTime next_backlog_start_at_;
  std::array<MonotonicTime, kMaxCriticality + 1> refusing_until_{};
};

}  // namespace firmdb::txn

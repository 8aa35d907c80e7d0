// Collects the values that participants return for this home's committed slots, and logs each
// slot's once it has them all. The Decider repeats its requests, because a participant acknowledges
// such a commit only with its values. It lasts for one term.
#pragma once

#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include "sched/timer_queue.h"
#include "site/leader_context.h"

namespace firmdb::txn {

class ResultCollector {
 public:
  /// Tells the client of a transaction that it has committed, before its result is complete.
  using CommitReporter = std::function<void(const TransactionId&, Decision)>;

  /// `context` must outlive the collector.
  ResultCollector(site::LeaderContext& context, CommitReporter report_commit)
      : context_(context), report_commit_(std::move(report_commit)) {}

  /// Takes over the slots of earlier terms. Calls `inherit` for each that has no outcome.
  void inherit_results(absl::FunctionRef<void(const state::AttemptHeader&)> inherit);
  void on_results_awaited(const state::BlockSlots& slots);
  /// Call it before the Decider takes `message` as an acknowledgement.
  void handle_values(ShardId participant, const site::Returned& message);
  void on_block_forgotten(const state::BlockId& id) { blocks_.erase(id); }
  /// Calls the CommitReporter if attempt `id` has committed and has no outcome.
  void report_commit(const state::AttemptId& id) const;

  /// Reports the slots whose values are slow or overdue. Returns when to call it again.
  MonotonicTime poll();

 private:
  struct Collection {
    /// Their values are not in an appended record.
    state::SlotMask awaited_slots = 0;
    /// Of those, the ones whose commit is reported, and the ones that are logged as overdue.
    state::SlotMask reported_slots = 0;
    state::SlotMask overdue_slots = 0;
    /// The slots that each participant has answered for.
    absl::InlinedVector<state::ShardSlots, 4> answers;
    /// Concatenated state::ReturnedCell values of `awaited_slots`.
    Bytes cells;
    std::array<std::uint32_t, state::kMaxSlotCount> missing_cell_counts{};
  };

  void append_results(const state::BlockId& id, state::SlotMask slots, Collection& collection);
  void handle_timer(const state::BlockId& id, Collection& collection);

  site::LeaderContext& context_;
  CommitReporter report_commit_;
  absl::node_hash_map<state::BlockId, Collection> blocks_;
  sched::TimerQueue<state::BlockId> timers_;
};

}  // namespace firmdb::txn

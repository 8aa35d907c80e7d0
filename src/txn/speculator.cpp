#include "txn/speculator.h"

#include "txn/coordinator.h"

namespace firmdb::txn {
namespace {

/// Only a predicted branch may have skipped them. The next attempt skips an unreachable site again
/// without a wait, unlike a silent one.
void forget_unreachable_sites(const site::LeaderContext& context, Transaction& transaction) {
  std::erase_if(transaction.skipped_sites, [&](SiteId site) {
    return std::ranges::none_of(context.node.topology.list_site_shards(site),
                                [&](ShardId shard) { return context.router.is_reachable(shard); });
  });
}

/// After this many, a transaction reads and locks the rows of its conditions. Around one crossing
/// of a busy row, a writer often needs three predictions: below, crossing and above.
constexpr std::uint8_t kMaxMispredictions = 6;

}  // namespace

void Speculator::enable_speculation(const Transaction& transaction,
                                    program::ExecutionContext& execution) {
  const auto reads_before_locking = [&] {
    const Duration time = confirmation_times_[transaction.program->id % confirmation_times_.size()];
    return time > Duration() &&
           transaction.timeline.started_at + time <= transaction.attempt.header.deadline;
  };
  execution.use_speculation =
      transaction.speculation != SpeculationMode::kConfirming && execution.use_intents &&
      transaction.misprediction_count < kMaxMispredictions && !reads_before_locking() &&
      !(transaction.client && transaction.client->is_read_only);
  execution.predictions = &predictions_;
}

void Speculator::record_cells(ShardId sender, std::span<const program::CellValue> cells) {
  for (const program::CellValue& cell : cells) {
    predictions_.record_cell(get_site(sender), cell.key, cell.column, cell.value);
  }
}

// Invariant: a failed speculative guard is never the transaction's error. Its restarts are bounded
// by kMaxMispredictions and replace reads, so overload does not deny them.
void Speculator::restart_transaction(Transaction& transaction) {
  context_.node.metrics.increment(site::Counter::kMispredictions);
  forget_unreachable_sites(context_, transaction);
  if (++transaction.misprediction_count >= kMaxMispredictions) {
    transaction.locks_all_reads = true;
  }
  coordinator_.restart_transaction(
      transaction, {Reason::kConflict, "a row changed on which a condition depends"}, false);
}

// The attempt has had no effect and cannot recur, so it does not count.
void Speculator::restart_in_mode(Transaction& transaction, SpeculationMode mode) {
  transaction.speculation = mode;
  --transaction.timeline.attempt_count;
  coordinator_.restart_transaction(transaction, {Reason::kConflict}, false);
}

bool Speculator::try_rerun_exactly(Transaction& transaction) {
  if (!std::exchange(transaction.attempt.has_predicted_branch, false)) [[likely]] {
    return false;
  }
  context_.node.metrics.increment(site::Counter::kExactFallbacks);
  forget_unreachable_sites(context_, transaction);
  restart_in_mode(transaction, SpeculationMode::kConfirming);
  return true;
}

// An exact write of a busy row fails its validation or needs a lock, to which all other writers of
// that row would yield in turn: journal/bugs/history_wrong_prediction_aborts_block.md.
bool Speculator::try_resume_speculation(Transaction& transaction) {
  if (transaction.speculation != SpeculationMode::kConfirming ||
      transaction.attempt.run->timestamp_locks) [[likely]] {
    return false;
  }
  restart_in_mode(transaction, SpeculationMode::kConfirmed);
  return true;
}

void Speculator::record_lock_need(const Transaction& transaction, Duration confirmation_time) {
  // A statement has no id.
  if (const std::size_t id = transaction.program->id;
      id != 0 && (transaction.attempt.has_predicted_branch || confirmation_time == Duration())) {
    confirmation_times_[id % confirmation_times_.size()] = confirmation_time;
  }
}

}  // namespace firmdb::txn

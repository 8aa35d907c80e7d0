#include "txn/speculator.h"

#include "txn/coordinator.h"

namespace firmdb::txn {
namespace {

/// After this many, a transaction reads and locks the rows of its conditions. Around one crossing
/// of a busy row, a writer often needs three predictions: below, crossing and above.
constexpr std::uint8_t kMaxMispredictions = 6;

}  // namespace

void Speculator::enable_speculation(const Transaction& transaction,
                                    program::ExecutionContext& execution) {
  const bool is_allowed = transaction.speculation == SpeculationMode::kYielding ||
                          transaction.speculation == SpeculationMode::kConfirmed;
  execution.use_speculation =
      is_allowed && execution.use_intents && transaction.misprediction_count < kMaxMispredictions &&
      !is_locking_program_[transaction.program->id % is_locking_program_.size()] &&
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
  if (++transaction.misprediction_count >= kMaxMispredictions) {
    transaction.locks_all_reads = true;
  }
  coordinator_.restart_transaction(
      transaction, {Reason::kConflict, "a row changed on which a condition depends"}, false);
}

// The attempt has had no effect and recurs at most once, so it does not count.
bool Speculator::try_rerun_exactly(Transaction& transaction) {
  if (!std::exchange(transaction.attempt.has_predicted_branch, false)) [[likely]] {
    return false;
  }
  transaction.speculation = transaction.speculation == SpeculationMode::kYielding
                                ? SpeculationMode::kSuspended
                                : SpeculationMode::kDisabled;
  --transaction.timeline.attempt_count;
  context_.node.metrics.increment(site::Counter::kExactFallbacks);
  coordinator_.restart_transaction(transaction, {Reason::kConflict}, false);
  return true;
}

// If each attempt that yields on a busy row locked it, the next ones would yield to those locks.
bool Speculator::try_resume_speculation(Transaction& transaction) {
  if (transaction.speculation != SpeculationMode::kSuspended ||
      !transaction.attempt.header.id.has_slot() ||
      (transaction.lock_plan && transaction.lock_plan->is_enabled())) {
    return false;
  }
  transaction.speculation = SpeculationMode::kConfirmed;
  return true;
}

void Speculator::record_lock_need(const Transaction& transaction, bool needs_timestamp_locks) {
  // A statement has no id.
  if (const std::size_t id = transaction.program->id;
      id != 0 && (transaction.attempt.has_predicted_branch || !needs_timestamp_locks)) {
    is_locking_program_[id % is_locking_program_.size()] = needs_timestamp_locks;
  }
}

}  // namespace firmdb::txn

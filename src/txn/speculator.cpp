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
  execution.use_speculation = transaction.misprediction_count < kMaxMispredictions;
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

}  // namespace firmdb::txn

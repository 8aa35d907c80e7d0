// Decides which attempts of this home speculate on rows that they have not read, and keeps the
// values from which they predict: journal/speculative-guards.md.
#pragma once

#include "program/cell_predictions.h"
#include "txn/transaction.h"

namespace firmdb::txn {

class Coordinator;

class Speculator {
 public:
  /// The references must outlive it.
  Speculator(site::LeaderContext& context, Coordinator& coordinator)
      : context_(context), coordinator_(coordinator) {}

  /// Requires that `execution` runs on the shard's thread.
  void enable_speculation(const Transaction& transaction, program::ExecutionContext& execution);
  void record_cells(ShardId sender, std::span<const program::CellValue> cells);
  /// A speculative guard of the attempt has failed.
  void restart_transaction(Transaction& transaction);

 private:
  site::LeaderContext& context_;
  Coordinator& coordinator_;
  program::CellPredictions predictions_;
};

}  // namespace firmdb::txn

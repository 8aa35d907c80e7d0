// Decides which attempts of this home speculate on rows that they have not read, and keeps the
// values from which they predict: journal/speculative-guards.md.
#pragma once

#include <bitset>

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
  /// Restarts an attempt that has a predicted branch without speculation. Returns false, without
  /// any effect, for any other.
  bool try_rerun_exactly(Transaction& transaction);
  /// Restarts an attempt that writes and has only confirmed the predictions. Returns false, without
  /// any effect, for any other.
  bool try_resume_speculation(Transaction& transaction);
  /// The first attempt of such a program only finds the rows to lock, which it must not guess.
  void record_lock_need(const Transaction& transaction, bool needs_timestamp_locks);

 private:
  void restart_in_mode(Transaction& transaction, SpeculationMode mode);

  site::LeaderContext& context_;
  Coordinator& coordinator_;
  program::CellPredictions predictions_;
  /// By Program::id, with collisions: see record_lock_need().
  std::bitset<1024> is_locking_program_;
};

}  // namespace firmdb::txn

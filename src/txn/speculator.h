// Decides which attempts of this home speculate on rows that they have not read, and keeps the
// values from which they predict: journal/speculative-guards.md.
#pragma once

#include <array>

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
  /// The first attempt of a program with timestamp locks only finds the rows to lock, which it
  /// guesses only if less than `confirmation_time` is left. That is 0 if it needs no timestamp
  /// locks.
  void record_lock_need(const Transaction& transaction, Duration confirmation_time);

 private:
  void restart_in_mode(Transaction& transaction, SpeculationMode mode);

  site::LeaderContext& context_;
  Coordinator& coordinator_;
  program::CellPredictions predictions_;
  /// By Program::id, with collisions: see record_lock_need().
  std::array<Duration, 1024> confirmation_times_{};
};

}  // namespace firmdb::txn

// Brings the state machine up to the commit index, from the checkpoint and the log, in bounded
// steps.
#pragma once

#include "replication/context.h"

namespace firmdb::replication {

class Applier {
 public:
  Applier(Context& context, StateMachine& state_machine);

  /// Restores one chunk, or applies entries until `budget_bytes` is used. Returns false if the
  /// state machine rejected a chunk, after which its state is undefined.
  [[nodiscard]] bool apply_committed(std::size_t budget_bytes);

  [[nodiscard]] LogIndex get_applied_index() const { return applied_index_; }
  /// Total cost of the applied entries.
  [[nodiscard]] std::uint64_t get_applied_bytes() const { return applied_bytes_; }
  /// True if entries that were committed a heartbeat interval ago are still unapplied.
  [[nodiscard]] bool has_backlog() const;

 private:
  bool restore_next_chunk(const CheckpointInfo& checkpoint);

  Context& context_;
  StateMachine& state_machine_;
  LogIndex applied_index_{};
  std::uint64_t applied_bytes_ = 0;
  LogPosition restoring_position_;
  std::uint64_t restored_chunk_count_ = 0;
  LogIndex watched_commit_index_{};
  RunningTime watched_since_;
};

}  // namespace firmdb::replication

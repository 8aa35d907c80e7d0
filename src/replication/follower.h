// The receiving end of replication, for one leader in one term or for one copy (log_copy.h).
//
// Write-before-send: Ack::durable_index covers only entries that the store has reported durable.
#pragma once

#include "replication/checkpointer.h"

namespace firmdb::replication {

class Follower {
 public:
  /// With a `copy_id`, `leader` is the source of that copy.
  Follower(Context& context, Checkpointer& checkpointer, ReplicaIndex leader,
           CopyId copy_id = kNoCopy);

  /// Returns false if `append` is a duplicate, or a later one has overtaken it.
  bool record_sequence(const Append& append);
  void on_append(const Append& append);
  void on_checkpoint_chunk(const CheckpointChunk& chunk);
  /// Appends the buffered entries that have become contiguous, and acknowledges any news.
  void poll(Readiness readiness);

  [[nodiscard]] ReplicaIndex get_leader() const { return leader_; }
  /// The leader has handed over to this replica, which has its whole log.
  [[nodiscard]] bool is_successor() const {
    return handover_index_ && matched_index_ >= *handover_index_;
  }

 private:
  [[nodiscard]] bool can_accept_entries() const;
  /// Requires append.previous.index <= matched_index_.
  void accept_entries(const Append& append);
  void send_ack(Readiness readiness);

  Context& context_;
  Checkpointer& checkpointer_;
  ReplicaIndex leader_;
  CopyId copy_id_;
  /// The log equals the leader's up to matched_index_, and differs or ends after match_bound_.
  LogIndex matched_index_;
  LogIndex match_bound_;
  /// The highest values received.
  LogIndex announced_index_{};
  LogIndex leader_commit_index_{};
  Token token_ = 0;
  std::optional<std::uint64_t> append_sequence_;
  std::optional<LogIndex> handover_index_;
  /// Encoded Append messages that wait for a predecessor or for the disk, by previous.index.
  ReorderBuffer early_appends_;
  Ack last_ack_;
  RunningTime last_ack_time_;
  std::size_t unacknowledged_bytes_ = 0;
  bool is_ack_due_ = false;
};

}  // namespace firmdb::replication

// Maintains this replica's FileStatus, and knows its peers': docs/replication.md#file-status.
#pragma once

#include "replication/context.h"

namespace firmdb::replication {

class FileStatusTracker {
 public:
  explicit FileStatusTracker(Context& context) : context_(context) {}

  void observe_peer(ReplicaIndex peer, FileStatus status) { peer_statuses_[peer] = status; }
  /// Call it in every poll of a replica that is caught up, before that votes.
  void on_caught_up();
  /// `status` is the state machine's. `is_current`: it has applied an entry of a running leader.
  void observe_applied_state(FileStatus status, bool is_current);
  void accept_rolled_back_peers() { accepts_rolled_back_peers_ = true; }

  /// A peer that has not been heard counts as unverified.
  [[nodiscard]] bool has_unverified_majority() const;
  /// True if the log of `peer` is rolled back, and could replace one that has the lost commits.
  [[nodiscard]] bool is_ignored(ReplicaIndex peer) const;

 private:
  [[nodiscard]] bool has_empty_log() const { return context_.log.get_last_index() == LogIndex{}; }

  Context& context_;
  PerReplica<FileStatus> peer_statuses_{};
  bool accepts_rolled_back_peers_ = false;
};

}  // namespace firmdb::replication

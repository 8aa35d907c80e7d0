// Maintains this replica's FileStatus, and knows its peers': docs/replication.md#file-status.
#pragma once

#include "replication/context.h"

namespace firmdb::replication {

class FileStatusTracker {
 public:
  explicit FileStatusTracker(Context& context) : context_(context) {}

  void observe_peer(ReplicaIndex peer, const FileState& state) { peer_states_[peer] = state; }
  /// Adopts the branch that `leader` has last reported as the next one.
  void follow_leader(ReplicaIndex leader);
  /// Call it in every poll of a replica that is caught up, before that votes.
  void on_caught_up();
  /// True if `other` shares no branch with this replica, and that process of `peer` never has.
  bool check_other_branch(ReplicaIndex peer, std::uint64_t restart_epoch, const FileState& other);
  /// Compares the generation of this replica's branch with the highest among the peers for which
  /// check_other_branch() was last true. It omits a peer whose history is known to be neither a
  /// prefix nor a continuation of this replica's. Equivalent if there is none.
  [[nodiscard]] std::strong_ordering compare_generation() const;
  /// `state` is that of a state machine which has applied an entry of a running leader.
  void observe_applied_state(FileState state, bool is_leader);
  /// True if all voters have stored `next_branch`, or without `needs_all` a majority and the rest
  /// is overdue.
  [[nodiscard]] bool is_branch_announced(BranchId next_branch, bool needs_all) const;

  /// By this replica's count or a peer's, which may hear more. An unheard peer is unverified.
  [[nodiscard]] bool has_unverified_majority() const;

 private:
  [[nodiscard]] FileStatus get_status() const { return context_.log.get_file_state().status; }
  void set_status(FileStatus status) {
    FileState state = context_.log.get_file_state();
    state.status = status;
    store_state(std::move(state));
  }
  void store_state(FileState state);
  [[nodiscard]] bool has_empty_log() const { return context_.log.get_last_index() == LogIndex{}; }

  Context& context_;
  PerReplica<FileState> peer_states_{};
  /// When FileState::next_branch last changed.
  RunningTime announced_at_;
  /// The restart epoch of each peer's last message with the branch that this replica then had.
  PerReplica<std::optional<std::uint64_t>> same_branch_epochs_{};
  /// The last branch of each peer whose lineage contradicted this replica's.
  PerReplica<BranchId> diverged_branches_{};
  /// Of the peers that compare_generation() considers.
  PerReplica<std::optional<std::uint32_t>> other_generations_{};
};

}  // namespace firmdb::replication

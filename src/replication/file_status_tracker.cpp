#include "replication/file_status_tracker.h"

namespace firmdb::replication {

// The floor has every committed entry unless a majority has lost files. An empty floor is that of a
// new site.
void FileStatusTracker::on_caught_up() {
  if (get_status() == FileStatus::kUnverified && (!has_unverified_majority() || has_empty_log())) {
    set_status(FileStatus::kVerified);
  }
}

// The replicas apply the entry that starts a branch at different times.
bool FileStatusTracker::check_other_branch(ReplicaIndex peer, const MessageHeader& header) {
  const BranchId own = context_.log.get_file_state().branch;
  const BranchId other = header.file_state.branch;
  if (own == 0 || other == 0) {
    return false;
  }
  if (own == other) {
    same_branch_epochs_[peer] = header.restart_epoch;
  }
  return same_branch_epochs_[peer] != header.restart_epoch;
}

void FileStatusTracker::observe_applied_state(FileState state, bool is_current) {
  if (state.status == FileStatus::kRolledBack) {
    set_status(state.status);
  } else if (state.status == FileStatus::kVerified && is_current) {
    context_.log.set_file_state(state);
  }
}

bool FileStatusTracker::has_unverified_majority() const {
  std::size_t count = get_status() == FileStatus::kUnverified ? 1 : 0;
  for (const ReplicaIndex peer : context_.peers) {
    count += peer_statuses_[peer] == FileStatus::kUnverified ? 1 : 0;
  }
  return count >= context_.quorum_size;
}

bool FileStatusTracker::is_ignored(ReplicaIndex peer) const {
  return peer_statuses_[peer] == FileStatus::kRolledBack && !accepts_rolled_back_peers_ &&
         get_status() != FileStatus::kRolledBack && !has_empty_log();
}

}  // namespace firmdb::replication

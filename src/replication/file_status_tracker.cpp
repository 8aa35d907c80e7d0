#include "replication/file_status_tracker.h"

namespace firmdb::replication {

// The floor has every committed entry unless a majority has lost files. An empty floor is that of a
// new site.
void FileStatusTracker::on_caught_up() {
  if (context_.log.get_file_status() == FileStatus::kUnverified &&
      (!has_unverified_majority() || has_empty_log())) {
    context_.log.set_file_status(FileStatus::kVerified);
  }
}

void FileStatusTracker::observe_applied_state(FileStatus status, bool is_current) {
  if (status == FileStatus::kRolledBack || (status == FileStatus::kVerified && is_current)) {
    context_.log.set_file_status(status);
  }
}

bool FileStatusTracker::has_unverified_majority() const {
  std::size_t count = context_.log.get_file_status() == FileStatus::kUnverified ? 1 : 0;
  for (const ReplicaIndex peer : context_.peers) {
    count += peer_statuses_[peer] == FileStatus::kUnverified ? 1 : 0;
  }
  return count >= context_.quorum_size;
}

bool FileStatusTracker::is_ignored(ReplicaIndex peer) const {
  return peer_statuses_[peer] == FileStatus::kRolledBack && !accepts_rolled_back_peers_ &&
         context_.log.get_file_status() != FileStatus::kRolledBack && !has_empty_log();
}

}  // namespace firmdb::replication

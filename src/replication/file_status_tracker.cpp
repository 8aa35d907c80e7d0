#include "replication/file_status_tracker.h"

#include "replication/branch_id.h"

namespace firmdb::replication {

// The floor has every committed entry unless a majority has lost files. An empty floor is that of a
// new site.
void FileStatusTracker::on_caught_up() {
  if (get_status() == FileStatus::kUnverified) {
    set_status(has_unverified_majority() && !has_empty_log() ? FileStatus::kMajorityUnverified
                                                             : FileStatus::kVerified);
  }
}

// The replicas apply the entry that starts a branch at different times.
bool FileStatusTracker::check_other_branch(ReplicaIndex peer, std::uint64_t restart_epoch,
                                           BranchId other) {
  const BranchId own = context_.log.get_file_state().branch;
  if (own != 0 && own == other) {
    same_branch_epochs_[peer] = restart_epoch;
  }
  const bool is_other = own != 0 && other != 0 && same_branch_epochs_[peer] != restart_epoch;
  other_generations_[peer] = is_other ? std::optional(get_generation(other)) : std::nullopt;
  return is_other;
}

std::strong_ordering FileStatusTracker::compare_generation() const {
  const std::uint32_t own = get_generation(context_.log.get_file_state().branch);
  return own <=> std::ranges::max(other_generations_).value_or(own);
}

void FileStatusTracker::observe_applied_state(FileState state, bool is_current) {
  if (!is_current) {
    return;
  }
  const bool is_verified = state.status == FileStatus::kVerified;
  context_.log.set_file_state({is_verified ? state.status : get_status(), state.branch});
  if (is_verified) {
    // A peer that has stopped meanwhile never retracts its report.
    std::ranges::replace(peer_statuses_, FileStatus::kMajorityUnverified, FileStatus::kUnverified);
  }
}

bool FileStatusTracker::has_unverified_majority() const {
  std::size_t count = 0;
  for (std::size_t replica = 0; replica <= context_.peers.size(); ++replica) {
    const FileStatus status = replica == context_.self ? get_status() : peer_statuses_[replica];
    if (status == FileStatus::kMajorityUnverified) {
      return true;
    }
    count += status == FileStatus::kUnverified ? 1 : 0;
  }
  return count >= context_.quorum_size;
}

}  // namespace firmdb::replication

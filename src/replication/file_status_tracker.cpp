#include "replication/file_status_tracker.h"

#include "replication/branch_id.h"

namespace firmdb::replication {
namespace {

/// A replica that misses an announcement, and stops before it applies the branch, must be emptied.
constexpr Duration kAnnouncementTimeout = std::chrono::milliseconds(500);

bool has_branch(const FileState& state, BranchId branch) {
  return branch != 0 && (state.branch == branch || state.next_branch == branch);
}

/// True if each history has served on a branch that the other lacks.
bool have_diverged(const Lineage& own, const Lineage& other) {
  return std::ranges::any_of(own, [&](BranchId branch) {
    return std::ranges::count(other, branch) == 0 &&
           std::ranges::count(other, get_generation(branch), get_generation) > 0;
  });
}

}  // namespace

void FileStatusTracker::store_state(FileState state) {
  if (state.next_branch == state.branch) {
    state.next_branch = 0;
  }
  if (state.next_branch != context_.log.get_file_state().next_branch) {
    announced_at_ = context_.get_time();
  }
  context_.log.set_file_state(state);
}

void FileStatusTracker::follow_leader(ReplicaIndex leader) {
  const FileState& other = peer_states_[leader];
  FileState state = context_.log.get_file_state();
  state.next_branch = other.next_branch != 0 ? other.next_branch : other.branch;
  store_state(std::move(state));
}

// Invariant: a majority has stored a branch as the next one before any replica applies its record.
// So it recognizes that replica after a crash, which the earlier branch's other disks do not.
bool FileStatusTracker::is_branch_announced(BranchId next_branch, bool needs_all) const {
  ReplicaSet informed = make_replica_set({context_.self});
  for (const ReplicaIndex peer : context_.get_other_voters()) {
    informed.assign(peer, has_branch(peer_states_[peer], next_branch));
  }
  const Configuration& configuration = context_.get_configuration();
  const bool is_overdue = !needs_all && context_.get_time() >= announced_at_ + kAnnouncementTimeout;
  return has_branch(context_.log.get_reported_file_state(), next_branch) &&
         (is_overdue ? configuration.is_quorum(informed)
                     : informed.includes(configuration.get_voters()));
}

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
                                           const FileState& other) {
  const FileState& own = context_.log.get_file_state();
  const bool is_known = own.branch != 0 && other.branch != 0;
  if (is_known && (has_branch(own, other.branch) || has_branch(own, other.next_branch))) {
    same_branch_epochs_[peer] = restart_epoch;
  }
  const bool is_other = is_known && !(same_branch_epochs_[peer] &&
                                      is_same_process(*same_branch_epochs_[peer], restart_epoch));
  if (is_other && have_diverged(own.lineage, other.lineage)) {
    diverged_branches_[peer] = other.branch;
  }
  other_generations_[peer] = is_other && diverged_branches_[peer] != other.branch
                                 ? std::optional(get_generation(other.branch))
                                 : std::nullopt;
  return is_other;
}

std::strong_ordering FileStatusTracker::compare_generation() const {
  const std::uint32_t own = get_generation(context_.log.get_file_state().branch);
  std::optional<std::uint32_t> highest;
  for (const ReplicaIndex peer : context_.get_peers()) {
    highest = std::max(highest, other_generations_[peer]);
  }
  return own <=> highest.value_or(own);
}

void FileStatusTracker::observe_applied_state(FileState state, bool is_leader) {
  const bool is_verified = state.status == FileStatus::kVerified;
  state.status = is_verified ? state.status : get_status();
  state.branch = state.branch != 0 ? state.branch : context_.log.get_file_state().branch;
  state.next_branch = is_leader ? state.next_branch : context_.log.get_file_state().next_branch;
  store_state(std::move(state));
  if (is_verified) {
    // A peer that has stopped meanwhile never retracts its report.
    for (FileState& peer_state : peer_states_) {
      if (peer_state.status == FileStatus::kMajorityUnverified) {
        peer_state.status = FileStatus::kUnverified;
      }
    }
  }
}

bool FileStatusTracker::has_unverified_majority() const {
  ReplicaSet unverified;
  for (const ReplicaIndex replica :
       context_.get_other_voters() | make_replica_set({context_.self})) {
    const FileStatus status =
        replica == context_.self ? get_status() : peer_states_[replica].status;
    if (status == FileStatus::kMajorityUnverified) {
      return true;
    }
    unverified.assign(replica, status == FileStatus::kUnverified);
  }
  return context_.get_configuration().is_any_majority(unverified);
}

}  // namespace firmdb::replication

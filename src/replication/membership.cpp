#include "replication/membership.h"

#include <fmt/ranges.h>

namespace firmdb::replication {
namespace {

std::optional<std::string> find_unsafe_change(ReplicaSet old_voters, ReplicaSet new_voters,
                                              ReplicaSet responsive, ReplicaSet listed) {
  const ReplicaSet added = new_voters - old_voters;
  const ReplicaSet retained = new_voters & old_voters;
  if (!listed.includes(added)) {
    return fmt::format("the leader's cluster file lacks {}", format_replicas(added - listed));
  }
  if (old_voters.size() == 1) {
    return "a sole replica cannot be joined or moved, because an old copy of its directory would "
           "form a second shard: restore a backup into a new cluster";
  }
  if (new_voters.size() < 2 || new_voters.size() > kMaxVoterCount) {
    return fmt::format("a shard must keep 2 to {} voters, not {}", kMaxVoterCount,
                       new_voters.size());
  }
  // Rules 12 and 13: an old disk that asks the old voters must reach an intact retained one.
  if (retained.size() < new_voters.get_quorum_size()) {
    return fmt::format(
        "the present voters must be a majority of the new ones, but would be {} of {}: change "
        "fewer replicas at a time",
        retained.size(), new_voters.size());
  }
  if (!new_voters.has_majority_in(responsive | added)) {
    return fmt::format("the new voters would have no majority without {}, down or recovering",
                       format_replicas(retained - responsive));
  }
  return std::nullopt;
}

}  // namespace

ReplicaSet list_awaited_replicas(const Configuration& configuration,
                                 const MemberProgress& progress) {
  const auto& [old_voters, new_voters, phase] = configuration;
  if (phase == ChangePhase::kLearning) {
    // Rule 11: a majority of the new set is not damaged. No commit then waits for a catch-up.
    const ReplicaSet ready = progress.current & progress.informed & progress.applied;
    return (new_voters - old_voters - ready) |
           (new_voters.has_majority_in(progress.current) ? ReplicaSet()
                                                         : new_voters - progress.current);
  }
  // Rule 12: a majority of the retained voters is not enough.
  return phase == ChangePhase::kRetiring ? (old_voters & new_voters) - progress.informed
                                         : ReplicaSet();
}

Configuration get_next_phase(const Configuration& configuration) {
  const auto& [old_voters, new_voters, phase] = configuration;
  if (phase == ChangePhase::kRetiring) {
    return make_stable_configuration(new_voters);
  }
  return {old_voters, new_voters,
          phase == ChangePhase::kLearning ? ChangePhase::kJoint : ChangePhase::kRetiring};
}

std::variant<Configuration, std::string> plan_change(const Configuration& configuration,
                                                     const MembershipChange& change,
                                                     const MemberProgress& progress,
                                                     ReplicaSet listed) {
  const auto& [old_voters, voters, phase] = configuration;
  if (change.is_applied_to(voters)) {
    return configuration;
  }
  if (phase == ChangePhase::kLearning && change.is_applied_to(old_voters)) {
    return make_stable_configuration(old_voters);
  }
  // A retained voter that is lost would otherwise block every later change.
  const ReplicaSet awaited = list_awaited_replicas(configuration, progress);
  const bool removes_awaited =
      phase == ChangePhase::kRetiring && !awaited.empty() && change.removed.includes(awaited);
  if (phase != ChangePhase::kStable && !removes_awaited) {
    return fmt::format("the change from {} to {} is still in progress", format_replicas(old_voters),
                       format_replicas(voters));
  }
  const ReplicaSet new_voters = change.apply_to(voters);
  if (auto reason = find_unsafe_change(voters, new_voters, progress.responsive, listed)) {
    return std::move(*reason);
  }
  return Configuration{voters, new_voters, ChangePhase::kLearning};
}

std::string format_replicas(ReplicaSet replicas) {
  return fmt::format("replica{} {}", replicas.size() == 1 ? "" : "s", fmt::join(replicas, ", "));
}

}  // namespace firmdb::replication

// Which replicas of a shard vote: docs/replication.md#membership.
#pragma once

#include <array>

#include "base/replica_set.h"

namespace firmdb::replication {

inline constexpr std::size_t kMaxVoterCount = 5;

/// A change passes through these in order, each with a log entry, and ends in kStable.
enum class ChangePhase : std::uint8_t {
  kStable,
  /// The old voters decide. The added replicas are learners, which only receive the log.
  kLearning,
  /// A quorum needs a majority of each set.
  kJoint,
  /// The new voters decide. The bound on damaged replicas still applies to the old set.
  kRetiring,
  kMaxValue = kRetiring,
};

/// It takes effect when its entry is appended, committed or not. Empty sets mean unknown.
struct Configuration {
  ReplicaSet old_voters;
  /// Equal to `old_voters` in ChangePhase::kStable.
  ReplicaSet new_voters;
  ChangePhase phase = ChangePhase::kStable;

  /// A quorum has a majority of both. They are equal outside ChangePhase::kJoint.
  [[nodiscard]] std::array<ReplicaSet, 2> get_voter_sets() const {
    return {phase == ChangePhase::kRetiring ? new_voters : old_voters,
            phase == ChangePhase::kLearning ? old_voters : new_voters};
  }
  [[nodiscard]] ReplicaSet get_voters() const { return get_voter_sets()[0] | get_voter_sets()[1]; }
  /// The replicas to which a leader sends its log.
  [[nodiscard]] ReplicaSet get_members() const { return old_voters | new_voters; }
  [[nodiscard]] bool is_quorum(ReplicaSet replicas) const {
    return get_voter_sets()[0].has_majority_in(replicas) &&
           get_voter_sets()[1].has_majority_in(replicas);
  }
  /// True if `replicas` exceeds the bound on damaged replicas of either voter set.
  [[nodiscard]] bool is_any_majority(ReplicaSet replicas) const {
    return get_voter_sets()[0].has_majority_in(replicas) ||
           get_voter_sets()[1].has_majority_in(replicas);
  }
  [[nodiscard]] bool is_known() const { return !old_voters.empty() && !new_voters.empty(); }

  bool operator==(const Configuration&) const = default;
};

inline Configuration make_stable_configuration(ReplicaSet voters) { return {voters, voters}; }

/// What an operator requests. Requesting it again changes nothing.
struct MembershipChange {
  ReplicaSet added;
  ReplicaSet removed;

  [[nodiscard]] ReplicaSet apply_to(ReplicaSet voters) const { return (voters | added) - removed; }
  [[nodiscard]] bool is_applied_to(ReplicaSet voters) const { return apply_to(voters) == voters; }
};

}  // namespace firmdb::replication

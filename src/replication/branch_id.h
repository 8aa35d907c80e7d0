// The parts of a BranchId. Its generation counts the branches that have served, so of two related
// branches the later one has the higher generation.
#pragma once

#include <algorithm>

#include "replication/state_machine.h"

namespace firmdb::replication {

inline constexpr unsigned kBranchRandomBits = 20;
inline constexpr std::uint32_t kMaxBranchGeneration = (1U << 11U) - 1;
/// Set for the rest of a branch after its rollback record.
inline constexpr BranchId kRolledBackBranchBit = 1U << 31U;

/// That of a log whose stored branch is lost, or which has an earlier format. Unlike 0, it matches
/// only other such logs.
inline constexpr BranchId kLostBranch = kRolledBackBranchBit | (1U << kBranchRandomBits);

/// Never returns 0.
inline BranchId make_branch_id(std::uint32_t generation, std::uint32_t random) {
  return (std::min(generation, kMaxBranchGeneration) << kBranchRandomBits) |
         (1 + (random % ((1U << kBranchRandomBits) - 1)));
}

/// A rolled-back branch supersedes no other.
inline std::uint32_t get_generation(BranchId id) {
  return (id & kRolledBackBranchBit) != 0 ? 0 : id >> kBranchRandomBits;
}

}  // namespace firmdb::replication

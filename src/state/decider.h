// One decider's part in choosing an attempt's outcome (docs/commit-protocol.md).
#pragma once

#include <optional>

#include "state/attempt.h"

namespace firmdb::state {

/// Above kRevokeBallot, home owns the odd ballots and the first witness the even ones.
using Ballot = std::uint32_t;
inline constexpr Ballot kCommitBallot = 0;
inline constexpr Ballot kRevokeBallot = 1;

struct CommitValue {
  Timestamp timestamp{};
  WallTime decided_at;
};

struct Acceptance {
  Ballot ballot = kCommitBallot;
  /// nullopt: abort.
  std::optional<CommitValue> commit;
};

struct DeciderState {
  Ballot promised = kCommitBallot;
  std::optional<Acceptance> accepted;
  /// `accepted` holds the final value.
  bool is_chosen = false;

  /// Requires `is_chosen`. nullopt: abort.
  [[nodiscard]] std::optional<Timestamp> get_commit_timestamp() const {
    return accepted->commit ? std::optional(accepted->commit->timestamp) : std::nullopt;
  }
};

enum class BallotStep : std::uint8_t {
  /// Accept `input.accepted`, which home proposes in ballot 0 or 1.
  kAccept,
  /// Promise an own ballot above `input.promised`.
  kStart,
  /// Select and accept a value for the ballot that the decider in state `input` started.
  kJoin,
  /// Learn the chosen value, if the state `input` of another decider proves one.
  kLearn,
  kMaxValue = kLearn,
};

/// `is_led_by_home` says who started the ballot of a kStart, kJoin or kLearn step.
void apply_ballot_step(DeciderState& state, BallotStep step, const DeciderState& input,
                       bool is_led_by_home);

}  // namespace firmdb::state

#include "state/decider.h"

#include <algorithm>

namespace firmdb::state {
namespace {

bool is_home_ballot(Ballot ballot) { return ballot % 2 == 1; }

void accept_proposal(DeciderState& state, const std::optional<Acceptance>& proposal) {
  if (proposal && proposal->ballot >= state.promised) {
    state.promised = proposal->ballot;
    state.accepted = proposal;
  }
}

void start_ballot(DeciderState& state, Ballot highest_seen, bool is_home) {
  state.promised = std::max({state.promised, highest_seen, kRevokeBallot}) + 1;
  if (is_home_ballot(state.promised) != is_home) {
    ++state.promised;
  }
}

void join_ballot(DeciderState& state, const DeciderState& starter, bool is_started_by_home) {
  if (starter.promised <= state.promised) {
    return;
  }
  std::optional<Acceptance> highest = state.accepted;
  if (starter.accepted && (!highest || starter.accepted->ballot > highest->ballot)) {
    highest = starter.accepted;
  }
  // Invariant: home is in every ballot 0 quorum, and starts a ballot only if it has not accepted
  // ballot 0. Its promise therefore proves that ballot 0 chose nothing.
  if (highest && highest->ballot == kCommitBallot && is_started_by_home) {
    highest.reset();
  }
  accept_proposal(state, Acceptance{starter.promised, highest ? highest->commit : std::nullopt});
}

void learn_value(DeciderState& state, const DeciderState& partner, bool is_home) {
  if (!partner.accepted) {
    return;
  }
  // Invariant: the owner's own acceptance completes the quorum, so it needs an unbroken promise.
  const Ballot ballot = partner.accepted->ballot;
  const bool completes_own_ballot =
      ballot != kCommitBallot && ballot == state.promised && is_home_ballot(ballot) == is_home;
  if (partner.is_chosen || completes_own_ballot) {
    state.accepted = partner.accepted;
    state.is_chosen = true;
  }
}

}  // namespace

void apply_ballot_step(DeciderState& state, BallotStep step, const DeciderState& input,
                       bool is_led_by_home) {
  if (state.is_chosen) {
    return;
  }
  switch (step) {
    case BallotStep::kAccept:
      accept_proposal(state, input.accepted);
      break;
    case BallotStep::kStart:
      start_ballot(state, input.promised, is_led_by_home);
      break;
    case BallotStep::kJoin:
      join_ballot(state, input, is_led_by_home);
      break;
    case BallotStep::kLearn:
      learn_value(state, input, is_led_by_home);
      break;
  }
}

}  // namespace firmdb::state

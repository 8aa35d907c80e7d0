#include "state/decider.h"

#include <gtest/gtest.h>

namespace firmdb::state {
namespace {

using enum BallotStep;

const DeciderState kCommitProposal{.accepted =
                                       Acceptance{kCommitBallot, CommitValue{Timestamp{7}}}};
const DeciderState kRevocation{.accepted = Acceptance{kRevokeBallot}};

void run_ballot(DeciderState& starter, DeciderState& partner, bool is_home) {
  apply_ballot_step(starter, kStart, partner, is_home);
  apply_ballot_step(partner, kJoin, starter, is_home);
  apply_ballot_step(starter, kLearn, partner, is_home);
}

struct Deciders : testing::Test {
  DeciderState home;
  DeciderState first;
  DeciderState second;
};

TEST_F(Deciders, WitnessesChooseACommitThatHomeMayHaveChosen) {
  apply_ballot_step(second, kAccept, kCommitProposal, true);
  run_ballot(first, second, false);
  ASSERT_TRUE(first.is_chosen);
  EXPECT_EQ(first.get_commit_timestamp(), Timestamp{7});

  apply_ballot_step(home, kAccept, kRevocation, true);
  run_ballot(home, second, true);
  ASSERT_TRUE(home.is_chosen);
  EXPECT_EQ(home.get_commit_timestamp(), Timestamp{7});
}

TEST_F(Deciders, AChosenRevocationOverridesAnAcceptedCommit) {
  apply_ballot_step(first, kAccept, kCommitProposal, true);
  apply_ballot_step(home, kAccept, kRevocation, true);
  apply_ballot_step(second, kAccept, home, true);
  apply_ballot_step(home, kLearn, second, true);
  run_ballot(first, second, false);
  ASSERT_TRUE(home.is_chosen && first.is_chosen);
  EXPECT_EQ(home.get_commit_timestamp(), std::nullopt);
  EXPECT_EQ(first.get_commit_timestamp(), std::nullopt);
}

TEST_F(Deciders, HomesOwnBallotIgnoresItsUnchosenProposal) {
  apply_ballot_step(first, kAccept, kCommitProposal, true);
  run_ballot(home, first, true);
  ASSERT_TRUE(home.is_chosen);
  EXPECT_EQ(home.get_commit_timestamp(), std::nullopt);
}

TEST_F(Deciders, APreemptedBallotChoosesNothing) {
  apply_ballot_step(second, kAccept, kCommitProposal, true);
  apply_ballot_step(first, kStart, {}, false);
  apply_ballot_step(second, kJoin, first, false);
  run_ballot(home, first, true);
  apply_ballot_step(first, kLearn, second, false);
  EXPECT_EQ(home.get_commit_timestamp(), std::nullopt);
  EXPECT_FALSE(first.is_chosen);
}

TEST_F(Deciders, APromiseRejectsALateProposal) {
  apply_ballot_step(first, kStart, {}, false);
  apply_ballot_step(first, kAccept, kCommitProposal, true);
  EXPECT_FALSE(first.accepted);
}

}  // namespace
}  // namespace firmdb::state

// Votes, and the order in which their writes apply.
#include "tests/participant/voter_fixture.h"

namespace firmdb::participant {
namespace {

TEST_F(VoterTest, SlotsOfOneVoteHaveTheirOwnOutcomes) {
  EXPECT_EQ(prepare_block(1, {{1, {{"a", kAdd64, 1}}}, {2, {{"b", kAdd64, 2}}}}),
            Lines{"log: Vote b1{0,1}@102"});
  EXPECT_EQ(apply_log(), Lines{"to 1: Yes b1{0,1}@102"});
  EXPECT_EQ(abort_slots(1, 0b01), Lines{"log: Resolve b1{0} abort"});
  EXPECT_EQ(commit_slots(1, 0b10, 150),
            (Lines{"log: Resolve b1{1} commit@150", "log: ApplyRecord"}));
  EXPECT_EQ(wait_for_output(100ms), Lines{}) << "nothing is acknowledged before it is logged";
  apply_log();
  EXPECT_EQ(wait_for_output(100ms), Lines{"to 1: Resolved b1{0,1}"});
  EXPECT_EQ(get_value("a"), 10);
  EXPECT_EQ(get_value("b"), 12);
}

TEST_F(VoterTest, AnOverdueSlotIsRejectedAlone) {
  EXPECT_EQ(prepare_block(1, {{1, {{"a"}}, {}, node.now.wall}, {2, {{"a"}}}}),
            (Lines{"to 1: Reject b1{0} deadline passed", "log: Vote b1{1}@102"}));
}

TEST_F(VoterTest, ASlotThatWouldBreakAPromiseWaitsAndVotesWithANewProposal) {
  EXPECT_EQ(prepare_block(1, {{1, {{"a", kAdd64, -7}}, make_guard(7)},
                              {2, {{"a", kAdd64, -4}}, make_guard(4)},
                              {3, {{"b", kAdd64, -1}}, make_guard(1)}}),
            Lines{"log: Vote b1{0,2}@102"});
  EXPECT_EQ(apply_log(), Lines{"to 1: Yes b1{0,2}@102"});
  EXPECT_EQ(abort_slots(1, 0b001), Lines{"log: Resolve b1{0} abort"})
      << "a deposed leader's abort may be a forgotten commit";
  EXPECT_EQ(apply_log(), Lines{"log: Vote b1{1}@104"});
  EXPECT_EQ(apply_log(), Lines{"to 1: Yes b1{1}@104"});
  commit_slots(1, 0b110, 150);
  apply_log();
  EXPECT_EQ(get_value("a"), 6);
  EXPECT_EQ(get_value("b"), 9);
}

TEST_F(VoterTest, AWaitingSlotPreemptsAPromiseThatRanksLower) {
  EXPECT_EQ(prepare_block(1, {{2, {{"a", kAdd64, -7}}, make_guard(7)}, {1, {{"a", kSet, 0}}}}),
            (Lines{"to 1: Reject b1{0} conflict", "log: Vote b1{0}@102"}));
  apply_log();
  EXPECT_EQ(commit_slots(1, 0b01, 150),
            (Lines{"log: Resolve b1{0} commit@150", "log: Vote b1{1}@152", "log: ApplyRecord"}));
}

TEST_F(VoterTest, AGuardThatDependsOnAnEarlierSlotIsNotPromised) {
  prepare_block(1, {{1, {{"a", kAdd64, -7}}}, {2, {{"a", std::nullopt}}, make_guard(5)}});
  EXPECT_EQ(apply_log(), Lines{"to 1: Yes b1{0,1}@102 unpromised{1}"});
}

TEST_F(VoterTest, AGuardFailsBelowTheProposalOfALaterSlotThatWouldSatisfyIt) {
  EXPECT_EQ(prepare_block(1, {{1, {{"a", kAdd64, -11}}, make_guard(11)}, {2, {{"a", kAdd64, 5}}}}),
            Lines{"log: Vote b1{1}@102"});
  EXPECT_EQ(apply_log(), (Lines{"to 1: Yes b1{1}@102", "to 1: Reject b1{0} guard failed@101"}));
}

TEST_F(VoterTest, EqualTimestampsApplyInTheOrderOfTransactionIds) {
  vote_on_block(1, {{3, {{"a", kAdd64, 1}}}, {1, {{"a", kSet, 20}}}});
  vote_on_block(2, {{2, {{"a", kMax, 30}}}});
  EXPECT_EQ(commit_slots(1, 0b01, 202), Lines{"log: Resolve b1{0} commit@202"});
  commit_slots(1, 0b10, 202);
  apply_log();
  EXPECT_EQ(get_value("a"), 20) << "transaction 2 may still commit at 202, before transaction 3";
  commit_slots(2, 0b1, 202);
  apply_log();
  EXPECT_EQ(get_value("a"), 31);
}

TEST_F(VoterTest, AWriteWaitsForAnEarlierUndecidedOneOnlyOnItsOwnRow) {
  vote_on_block(1, {{1, {{"a", kSet, 20}}}});
  vote_on_block(2, {{2, {{"a", kAdd64, 1}, {"b", kAdd64, 1}}}});
  commit_slots(2, 0b1, 250);
  apply_log();
  EXPECT_EQ(get_value("a"), 10);
  EXPECT_EQ(get_value("b"), 11);
  commit_slots(1, 0b1, 150);
  apply_log();
  EXPECT_EQ(get_value("a"), 21);
}

TEST_F(VoterTest, AsksForRecoveryOnlyOfTheSlotsThatAreDue) {
  vote_on_block(1, {{1, {{"a"}}, {}, node.now.wall + 50ms}, {2, {{"b"}}}});
  EXPECT_EQ(wait_for_output(44ms), Lines{});
  EXPECT_EQ(wait_for_output(2ms), (Lines{"to 2: Recover b1{0}", "to 3: Recover b1{0}"}));
  // Home responds, so it is asked only once the deadline has passed.
  EXPECT_EQ(wait_for_output(11ms),
            (Lines{"to 1: Inquire b1{0}", "to 2: Recover b1{0}", "to 3: Recover b1{0}"}));
}

TEST_F(VoterTest, AsksForRecoveryOfEveryUndecidedSlotIfHomeIsSilent) {
  vote_on_block(1, {{1, {{"a"}}}, {2, {{"a"}}}, {3, {{"a"}}}});
  commit_slots(1, 0b010, 150);
  silent_site = 1;
  EXPECT_EQ(wait_for_output(70ms),
            (Lines{"to 1: Inquire b1{0,2}", "to 2: Recover b1{0,2}", "to 3: Recover b1{0,2}"}));
}

TEST_F(VoterTest, OnlyAnAbortNearTheEndOfTheAnswerGraceUsesAConfirmationRound) {
  vote_on_block(1, {{1, {{"a", kSet, 20}}}, {2, {{"b", kSet, 30}}}});
  port->log.request_entry();
  run_poll();
  roles->voter.handle_resolve({{make_block_id(1), 0b01}, node.now.wall});
  roles->voter.handle_resolve({{make_block_id(1), 0b10}, node.now.wall - kAnswerGrace - 1ms});
  const PreparedVote& vote = *roles->intents.get_blocks().find(make_block_id(1))->votes.front();
  port->log.run_passed_barriers();
  EXPECT_EQ(vote.undecided_slots, 0b11);
  ++log.confirmed_round;
  port->log.run_passed_barriers();
  EXPECT_EQ(vote.undecided_slots, 0b01);
}

TEST_F(VoterTest, AsksForAnOutcomeWhoseRecoveryTimeIsHoursAheadAfterABackwardStep) {
  node.now.wall += 8h;
  vote_on_block(1, {{1, {{"a", kSet, 20}}}});
  node.now.wall -= 8h;
  const Lines requests = wait_for_output(1s);
  ASSERT_EQ(requests.size(), 3);
  EXPECT_EQ(requests.front(), "to 1: Inquire b1{0}");
}

}  // namespace
}  // namespace firmdb::participant

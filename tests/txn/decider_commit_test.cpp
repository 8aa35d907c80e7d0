// From the prepares to ballot 0.
#include "tests/txn/decider_fixture.h"

namespace firmdb::txn {
namespace {

Lines make_proposals(std::string_view slots, int timestamp) {
  return {fmt::format("to 1: Accept {} ballot 0 commit@{}", slots, timestamp),
          fmt::format("to 2: Accept {} ballot 0 commit@{}", slots, timestamp)};
}

TEST_F(DeciderTest, SlotsOfOneBlockShareEachStepAndHaveTheirOwnOutcomes) {
  add_attempt({3});
  add_attempt({3, 4});
  const AttemptId rejected = add_attempt({4});
  EXPECT_EQ(run_poll(), (Lines{"to 3: Prepare b1{0,1}", "to 4: Prepare b1{1,2}", "log: Block b1"}));
  decider->drop_attempt(rejected);
  EXPECT_EQ(run_poll(),
            (Lines{"to 4: Resolve b1{2} abort", "log: Learn b1{2} ballot 1 abort chosen"}));
  EXPECT_EQ(receive_vote(4, 0b110, 20), Lines{});
  EXPECT_EQ(receive_vote(3, 0b011, 10), Lines{}) << "the block is not logged";
  EXPECT_EQ(apply_log(), make_proposals("b1{0,1}", 20));
  EXPECT_EQ(receive_acceptance(2, 0b011, 20), Lines{"log: Commit b1{0,1}@20"});
  EXPECT_EQ(receive_acceptance(1, 0b011, 20), Lines{});
  EXPECT_EQ(apply_log(),
            (Lines{"to 3: Resolve b1{0,1} commit@20", "to 4: Resolve b1{1} commit@20"}));
  EXPECT_EQ(take_events(), (Lines{"0 committed@20", "1 committed@20"}));
}

TEST_F(DeciderTest, ASilentParticipantStallsOnlyItsOwnSlots) {
  add_attempt({3, 4});
  add_attempt({3});
  add_attempt({4}, 20ms);
  log_block();
  EXPECT_EQ(receive_vote(3, 0b011, 10), make_proposals("b1{1}", 10));
  receive_acceptance(1, 0b010);
  apply_log();
  EXPECT_EQ(advance_time(kControlPoint - 1ms), Lines{});
  EXPECT_EQ(advance_time(2ms), (Lines{"to 3: Resolve b1{0} abort", "to 4: Resolve b1{0} abort",
                                      "log: Learn b1{0} ballot 1 abort chosen"}));
  EXPECT_EQ(take_events(), (Lines{"1 committed@10", "0 aborted"}));
  EXPECT_EQ(receive_vote(4, 0b101, 30), make_proposals("b1{2}", 30));
}

TEST_F(DeciderTest, ALessCriticalSlotWaitsOnlyBrieflyForTheOthers) {
  node.policy = {.top_criticality = 1, .batch_interval = 2ms};
  add_attempt({3});
  EXPECT_EQ(advance_time(1ms), Lines{});
  add_attempt({4});
  EXPECT_EQ(advance_time(1ms),
            (Lines{"to 3: Prepare b1{0}", "to 4: Prepare b1{1}", "log: Block b1"}));
  apply_log();
  EXPECT_EQ(receive_vote(3, 0b01, 10), Lines{});
  EXPECT_EQ(wait_for_output(kControlPoint / 8), Lines{"to 2: Accept b1{0} ballot 0 commit@10"});
}

TEST_F(DeciderTest, AFullBlockIsSealedAndTheNextAttemptStartsAnother) {
  for (int count = 0; count < state::kMaxSlotCount; ++count) {
    EXPECT_EQ(add_attempt({3}), (AttemptId{make_id(1), static_cast<Slot>(count)}));
  }
  EXPECT_EQ(add_attempt({3}), (AttemptId{make_id(2), 0}));
  log_block();
  receive_vote(3, state::kAllSlots, 10);
  receive_acceptance(1, state::kAllSlots);
  apply_log();
  EXPECT_EQ(take_events().size(), state::kMaxSlotCount);
}

TEST_F(DeciderTest, AValidatedSlotKeepsItsTimestamp) {
  const AttemptId reader = add_attempt({3}, {}, {.needs_validation = true});
  const AttemptId unpromised = add_attempt({3});
  add_attempt({4});
  log_block();
  EXPECT_EQ(receive_vote(3, 0b011, 10, 0b001), Lines{});
  EXPECT_EQ(take_events(), (Lines{"0 validates@10", "1 validates@10"}));
  decider->confirm_attempt(reader);
  decider->confirm_attempt(unpromised);
  EXPECT_EQ(
      receive_vote(4, 0b100, 20),
      (Lines{"to 1: Accept b1{0,1} ballot 0 commit@10", "to 1: Accept b1{2} ballot 0 commit@20",
             "to 2: Accept b1{0,1} ballot 0 commit@10", "to 2: Accept b1{2} ballot 0 commit@20"}));
}

TEST_F(DeciderTest, AChildInItsParentsBlockIsProposedLaterAndAboveIt) {
  add_attempt({3});
  const AttemptId child = add_attempt({3}, {}, {.header = {.parent = owners[0].info.id}});
  log_block();
  EXPECT_EQ(receive_vote(3, 0b11, 10), make_proposals("b1{0}", 10));
  decider->release_child(child, make_timestamp(11));
  EXPECT_EQ(run_poll(), make_proposals("b1{1}", 11));
}

TEST_F(DeciderTest, CommitsOnlyTheSlotsThatAWitnessHasAccepted) {
  propose_block(2);
  EXPECT_EQ(receive_acceptance(3, 0b11), Lines{}) << "site 3 is no witness";
  EXPECT_EQ(receive_acceptance(1, 0b10), Lines{"log: Commit b1{1}@10"});
  EXPECT_EQ(receive_acceptance(2, 0b11), Lines{"log: Commit b1{0}@10"});
}

TEST_F(DeciderTest, NewLeaderCommitsOnlyTheSlotsWhoseDeadlinesHaveNotPassed) {
  add_attempt({3});
  add_attempt({3}, 20ms);
  log_block();
  receive_vote(3, 0b11, 10);
  node.now.wall += kDeadline + 1ms;
  replace_leader();
  EXPECT_EQ(receive_acceptance(1, 0b11), (Lines{"log: Learn b1{1} ballot 0 commit@10 chosen",
                                                "log: Accept b1{0} ballot 1 abort"}));
}

TEST_F(DeciderTest, WithoutWitnessesOneRecordCommits) {
  witnesses = {};
  add_attempt({3});
  log_block();
  EXPECT_EQ(receive_vote(3, 0b1, 10), Lines{"log: Commit b1{0}@10"});
  EXPECT_EQ(receive_inquiry(block, 0b1), Lines{});
  EXPECT_EQ(apply_log(), Lines{"to 3: Resolve b1{0} commit@10"});
}

}  // namespace
}  // namespace firmdb::txn

// A Witness at site 0 for block 1 of home 1. The other witness is site 2, and site 3 a participant.
#include "participant/witness.h"

#include "tests/site/transcript_fixture.h"

namespace firmdb::participant {
namespace {

using namespace std::chrono_literals;
using enum state::BallotStep;
using site::Lines;
using state::Acceptance;
using state::SlotMask;

constexpr ShardId kHome{1};
constexpr ShardId kPartner{2};
constexpr ShardId kParticipant{3};
const state::CommitValue kCommit{site::make_timestamp(7)};

struct WitnessTest : site::TranscriptTest {
  Lines send_step(ShardId sender, state::BallotStep step, SlotMask slots,
                  const state::DeciderState& input) {
    witness.handle_ballot(sender, {{make_block_id(1), slots, deadline, 0, step, input}});
    return run_poll();
  }

  /// The deadline of each slot is 10 ms after that of the one before.
  [[nodiscard]] site::BallotMessage make_proposal(SlotMask slots) const {
    site::BallotMessage proposal{
        {make_block_id(1), slots, deadline, 0, kAccept, {.accepted = Acceptance{0, kCommit}}}};
    for (const state::Slot slot : state::SlotRange(slots)) {
      proposal.deadline_offsets.push_back(slot * 10ms);
    }
    return proposal;
  }

  Lines propose_commit(SlotMask slots) {
    witness.handle_ballot(kHome, make_proposal(slots));
    return run_poll();
  }

  Lines request_recovery(SlotMask slots) {
    witness.handle_recover(kParticipant,
                           {{make_block_id(1), 0, witnesses}, slots, deadline, node.now.wall});
    return run_poll();
  }

  /// Requires accepted `slots`, whose ballot first waits for the outcome of a live home.
  void start_ballot(SlotMask slots) {
    EXPECT_EQ(request_recovery(slots), Lines{});
    EXPECT_NE(wait_for_output(10ms), Lines{});
    apply_log();
  }

  void poll_role() override { witness.poll(); }
  void on_ballot_logged(const state::BallotRecord& record, SlotMask slots,
                        const state::DeciderState& decider) override {
    witness.on_ballot_logged(record, slots, decider);
  }

  state::ShardList witnesses{ShardId{0}, kPartner};
  const WallTime deadline = node.now.wall + 100ms;
  Witness witness{*port, state.witnessed_blocks, state.watermarks};
};

struct SecondWitnessTest : WitnessTest {
  SecondWitnessTest() { witnesses = {kPartner, ShardId{0}}; }
};

TEST_F(WitnessTest, AcceptsEachSlotOnlyBeforeItsOwnDeadline) {
  advance_time(110ms);
  EXPECT_EQ(propose_commit(0b1111), Lines{"log: Accept b1{2,3} ballot 0 commit@7"});
  EXPECT_EQ(apply_log(), Lines{"to 1: Learn b1{2,3} ballot 0 commit@7"});
  advance_time(20ms);
  EXPECT_EQ(propose_commit(0b1111), Lines{});
}

TEST_F(WitnessTest, RejectsAProposalAgainstAPromiseThatIsAppendedButNotApplied) {
  silent_site = get_site(kHome);
  advance_time(30ms);
  EXPECT_EQ(request_recovery(0b01), Lines{"log: Start b1{0}"});
  EXPECT_EQ(propose_commit(0b11), Lines{"log: Accept b1{0,1} ballot 0 commit@7"});
  EXPECT_EQ(apply_log(), (Lines{"to 2: Join b1{0} promised 2", "to 1: Learn b1{0} promised 2",
                                "to 1: Learn b1{1} ballot 0 commit@7"}));
}

TEST_F(WitnessTest, RecoversEachSlotOfARequestFromItsOwnState) {
  propose_commit(0b001);
  apply_log();
  silent_site = get_site(kHome);
  advance_time(30ms);
  EXPECT_EQ(request_recovery(0b011), (Lines{"to 2: Join b1{0} promised 2 ballot 0 commit@7",
                                            "log: Start b1{0}", "log: Start b1{1}"}));
  EXPECT_EQ(apply_log(), Lines{"to 2: Join b1{1} promised 2"});
  send_step(kPartner, kLearn, 0b001, {2, Acceptance{2, kCommit}});
  send_step(kPartner, kLearn, 0b010, {2, Acceptance{2}});
  EXPECT_EQ(apply_log(), (Lines{"to 3: Resolve b1{0} commit@7",
                                "to 1: Learn b1{0} promised 2 ballot 2 commit@7 chosen",
                                "to 3: Resolve b1{1} abort",
                                "to 1: Learn b1{1} promised 2 ballot 2 abort chosen"}));
  propose_commit(0b100);
  EXPECT_EQ(apply_log(), Lines{"to 1: Learn b1{2} ballot 0 commit@7"});
}

TEST_F(WitnessTest, AwaitsTheProposalsOfALiveHomeForEachSlot) {
  EXPECT_EQ(request_recovery(0b11), Lines{});
  propose_commit(0b01);
  EXPECT_EQ(apply_log(),
            (Lines{"to 1: Learn b1{0} ballot 0 commit@7",
                   "to 2: Join b1{0} promised 2 ballot 0 commit@7", "log: Start b1{0}"}));
  EXPECT_EQ(wait_for_output(10ms), Lines{"log: Start b1{1}"});
}

TEST_F(WitnessTest, ForwardsTheCommitOfHomeInsteadOfRunningABallot) {
  propose_commit(0b11);
  apply_log();
  EXPECT_EQ(request_recovery(0b11), Lines{});
  EXPECT_EQ(send_step(kHome, kLearn, 0b01, {0, Acceptance{0, kCommit}, true}),
            Lines{"to 3: Resolve b1{0} commit@7"});
  EXPECT_EQ(wait_for_output(10ms),
            (Lines{"to 2: Join b1{1} promised 2 ballot 0 commit@7", "log: Start b1{1}"}));
}

TEST_F(WitnessTest, AnswersAQueryOnlyWithLoggedAcceptances) {
  propose_commit(0b01);
  apply_log();
  propose_commit(0b10);
  EXPECT_EQ(send_step(kHome, kLearn, 0b11, {}), Lines{"to 1: Learn b1{0} ballot 0 commit@7"});
}

TEST_F(WitnessTest, DefersARevocationUntilThePartnersReplyIsOverdue) {
  propose_commit(0b11);
  apply_log();
  start_ballot(0b11);
  advance_time(14ms);
  EXPECT_EQ(send_step(kHome, kAccept, 0b11, {.accepted = Acceptance{3}}), Lines{});
  send_step(kPartner, kLearn, 0b01, {2, Acceptance{2, kCommit}});
  EXPECT_EQ(apply_log(), (Lines{"to 3: Resolve b1{0} commit@7",
                                "to 1: Learn b1{0} promised 2 ballot 2 commit@7 chosen"}));
  EXPECT_EQ(wait_for_output(8ms), Lines{"log: Accept b1{1} ballot 3 abort"});
}

TEST_F(WitnessTest, DoesNotDeferARevocationThatWouldThenEndTooLate) {
  propose_commit(0b1);
  apply_log();
  advance_time(deadline - node.now.wall);
  request_recovery(0b1);
  apply_log();
  EXPECT_EQ(send_step(kHome, kAccept, 0b1, {.accepted = Acceptance{3}}),
            Lines{"log: Accept b1{0} ballot 3 abort"});
}

TEST_F(WitnessTest, RelaysItsReplyToARevocationAlthoughItHearsHome) {
  for (const ShardId shard : {kHome, kPartner, kParticipant}) {
    router.prepare_contact(shard);
  }
  // No relays remain for links that seem to work.
  node.policy.redundancy_budget = 16;
  propose_commit(0b1);
  apply_log();
  EXPECT_EQ(network.relayed_count, 0U);
  send_step(kHome, kAccept, 0b1, {.accepted = Acceptance{3}});
  apply_log();
  EXPECT_GT(network.relayed_count, 0U);
}

TEST_F(WitnessTest, OnlyAProposalInRecoverySkipsTheEntryInterval) {
  // The first entries of a term have no interval.
  for (int count = 0; count < 200; ++count) {
    port->log.request_entry();
    apply_log();
  }
  node.policy = {.top_criticality = kMaxCriticality, .entry_interval = 5ms};
  for (const bool is_in_recovery : {false, true}) {
    if (is_in_recovery) {
      request_recovery(0b10);
    }
    port->log.request_entry();
    propose_entry();
    apply_entries(*this);
    witness.handle_ballot(kHome, make_proposal(is_in_recovery ? 0b10 : 0b01));
    port->log.poll();
    EXPECT_EQ(log.entries.size(), is_in_recovery ? 1 : 0);
  }
}

TEST_F(WitnessTest, ForwardsARevocationOfSlotsInRecovery) {
  propose_commit(0b11);
  apply_log();
  start_ballot(0b11);
  advance_time(22ms);  // The partner's reply is overdue.
  send_step(kHome, kAccept, 0b10, {.accepted = Acceptance{state::kOverrideBallot}});
  EXPECT_EQ(apply_log(), (Lines{"to 1: Learn b1{1} promised 3 ballot 3 abort",
                                "to 2: Accept b1{1} promised 3 ballot 3 abort"}));
  send_step(kPartner, kLearn, 0b11, {2, Acceptance{2, kCommit}});
  EXPECT_EQ(apply_log(), (Lines{"to 3: Resolve b1{0} commit@7",
                                "to 1: Learn b1{0} promised 2 ballot 2 commit@7 chosen"}));
}

TEST_F(SecondWitnessTest, SelectsAValueForEachSlotAndAnnouncesOnlyAbort) {
  propose_commit(0b01);
  apply_log();
  EXPECT_EQ(request_recovery(0b11), Lines{});
  EXPECT_EQ(send_step(kPartner, kJoin, 0b11, {2}), Lines{"log: Join b1{0,1} promised 2"});
  EXPECT_EQ(apply_log(),
            (Lines{"to 2: Learn b1{0} promised 2 ballot 2 commit@7",
                   "to 1: Learn b1{0} promised 2 ballot 2 commit@7",
                   "to 2: Learn b1{1} promised 2 ballot 2 abort", "to 3: Resolve b1{1} abort",
                   "to 1: Learn b1{1} promised 2 ballot 2 abort"}));
}

TEST_F(SecondWitnessTest, IgnoresTheStepsOfAClosedBlock) {
  send_step(kHome, kAccept, 0b1, {.accepted = Acceptance{state::kRevokeBallot}});
  apply_log();
  // The proposal is appended before the watermark is applied.
  port->log.append_record(state::WatermarkRecord{{{make_block_id(2)}}});
  propose_commit(0b1);
  EXPECT_EQ(apply_log(), Lines{});
  send_step(kPartner, kJoin, 0b1, {2, Acceptance{0, kCommit}});
  EXPECT_EQ(apply_log(), Lines{});
  EXPECT_EQ(state.witnessed_blocks.size(), 0);
  EXPECT_EQ(request_recovery(0b1), Lines{"to 3: Resolve b1{0} abort"});
}

TEST_F(SecondWitnessTest, KeepsItsPromiseForAnExceptionOfTheWatermark) {
  send_step(kHome, kAccept, 0b1, {.accepted = Acceptance{state::kRevokeBallot}});
  apply_log();
  apply_record(state::WatermarkRecord{{{make_block_id(2), {make_block_id(1)}}}});
  propose_commit(0b1);
  EXPECT_EQ(apply_log(), Lines{"to 1: Learn b1{0} promised 1 ballot 1 abort"});
}

}  // namespace
}  // namespace firmdb::participant

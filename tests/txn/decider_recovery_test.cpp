// Revocation, recovery and inheritance of some of a block's slots.
#include "tests/txn/decider_fixture.h"

namespace firmdb::txn {
namespace {

struct DeciderRecoveryTest : DeciderTest {
  /// Leaves the revocations of a block of `slot_count` slots unanswered.
  void revoke_block(std::size_t slot_count) {
    propose_block(slot_count);
    advance_time(kRevocationTime + 1ms);
    apply_log();
  }
};

TEST_F(DeciderRecoveryTest, RevokesOnlyTheOverdueSlotAndOnlyAfterItsPromiseIsLogged) {
  add_attempt({3});
  add_attempt({3}, 20ms);
  log_block();
  receive_vote(3, 0b11, 10);
  EXPECT_EQ(advance_time(kRevocationTime + 1ms), Lines{"log: Accept b1{0} ballot 1 abort"});
  EXPECT_EQ(apply_log(),
            (Lines{"to 1: Accept b1{0} ballot 3 abort", "to 2: Accept b1{0} ballot 1 abort"}));
  EXPECT_EQ(receive_acceptance(1, 0b11), Lines{"log: Commit b1{1}@10"});
  receive_report(2, 0b01, {1, Acceptance{1}});
  EXPECT_EQ(take_events(), Lines{}) << "a client's answer waits for the log";
  EXPECT_EQ(apply_log(), (Lines{"to 3: Resolve b1{1} commit@10", "to 3: Resolve b1{0} abort"}));
  EXPECT_EQ(take_events(), (Lines{"1 committed@10", "0 aborted"}));
}

TEST_F(DeciderRecoveryTest, AnAcceptanceCancelsARevocationThatIsNotSentYet) {
  propose_block(2);
  EXPECT_EQ(advance_time(kRevocationTime + 1ms), Lines{"log: Accept b1{0,1} ballot 1 abort"});
  EXPECT_EQ(receive_acceptance(1, 0b01), Lines{"log: Learn b1{0} ballot 0 commit@10 chosen"});
  EXPECT_EQ(apply_log(),
            (Lines{"to 3: Resolve b1{0} commit@10",
                   "to 1: Learn b1{0} promised 1 ballot 0 commit@10 chosen",
                   "to 1: Accept b1{1} ballot 3 abort", "to 2: Accept b1{1} ballot 1 abort"}));
}

TEST_F(DeciderRecoveryTest, AnAcceptanceInThePollThatLogsThePromiseCancelsTheRevocation) {
  propose_block(1);
  advance_time(kRevocationTime + 1ms);
  apply_entries(*this);
  EXPECT_EQ(receive_acceptance(2, 0b1), Lines{"log: Learn b1{0} ballot 0 commit@10 chosen"});
  EXPECT_EQ(apply_log(), (Lines{"to 3: Resolve b1{0} commit@10",
                                "to 1: Learn b1{0} promised 1 ballot 0 commit@10 chosen"}));
}

TEST_F(DeciderRecoveryTest, AResendSendsNoRevocationWhileAnAcceptanceCanCancelIt) {
  propose_block(1);
  advance_time(kRevocationTime + 1ms);
  apply_entries(*this);
  decider->resend_to_shard(ShardId{1});
  EXPECT_EQ(receive_acceptance(2, 0b1), Lines{"log: Learn b1{0} ballot 0 commit@10 chosen"});
}

TEST_F(DeciderRecoveryTest, ARecoveryCommitsOneRevokedSlotAndAnotherAborts) {
  revoke_block(2);
  EXPECT_EQ(receive_report(2, 0b01, {4, Acceptance{4, make_commit(10)}}),
            Lines{"log: Start b1{0} promised 4"});
  EXPECT_EQ(apply_log(), Lines{"to 2: Join b1{0} promised 5 ballot 1 abort"});
  EXPECT_EQ(receive_report(1, 0b11, {3, Acceptance{3}}),
            Lines{"log: Learn b1{1} promised 3 ballot 3 abort chosen"})
      << "ballot 5 has invalidated ballot 3 of slot 0";
  receive_report(2, 0b01, {5, Acceptance{5, make_commit(10)}});
  EXPECT_EQ(apply_log(), (Lines{"to 3: Resolve b1{1} abort", "to 3: Resolve b1{0} commit@10"}));
  EXPECT_EQ(take_events(), (Lines{"1 aborted", "0 committed@10"}));
}

/// Home revokes a proposal 22 ms before the client's timeout. A round trip takes 10 ms.
struct LateRevocationTest : DeciderTest {
  static inline const Lines kRetry{"to 1: Accept b1{0} ballot 3 abort",
                                   "to 2: Join b1{0} promised 5 ballot 1 abort"};

  /// Reports the second witness's acceptance of commit in ballot 2, `delay` after the revocation.
  void receive_recovery_after(Duration delay) {
    propose_block(1);
    advance_time(kDeadline - 5ms);
    apply_log();
    advance_time(delay);
    receive_report(2, 0b1, {2, Acceptance{2, make_commit(10)}});
    EXPECT_EQ(apply_log(), Lines{});
  }
};

TEST_F(LateRevocationTest, TheNextBallotIsSentWhileItCanEndInTime) {
  receive_recovery_after(1ms);
  EXPECT_EQ(wait_for_output(9ms), kRetry);
}

TEST_F(LateRevocationTest, ABallotThatWouldReleaseLateWaitsForTheFirstWitness) {
  receive_recovery_after(9ms);
  EXPECT_EQ(wait_for_output(3ms), Lines{});
  EXPECT_EQ(receive_report(1, 0b1, {3, Acceptance{3}}),
            Lines{"log: Learn b1{0} promised 3 ballot 3 abort chosen"});
}

TEST_F(LateRevocationTest, ABallotThatWouldReleaseLateIsSentOnceTheFirstWitnessIsOverdue) {
  receive_recovery_after(9ms);
  EXPECT_EQ(wait_for_output(7ms), kRetry);
}

TEST_F(LateRevocationTest, ALateRelayedBallotDoesNotInvalidateTheRevocation) {
  silent_site = 2;
  receive_recovery_after(14ms);
  EXPECT_EQ(wait_for_output(7ms), Lines{});
  EXPECT_EQ(receive_report(1, 0b1, {3, Acceptance{3}}),
            Lines{"log: Learn b1{0} promised 3 ballot 3 abort chosen"});
}

TEST_F(LateRevocationTest, ALateRelayedBallotIsSentAtTheClientsTimeout) {
  silent_site = 2;
  receive_recovery_after(14ms);
  EXPECT_EQ(wait_for_output(9ms), kRetry);
}

TEST_F(DeciderRecoveryTest, ARecoveryThatAbortsAnUnproposedSlotLeavesTheOthers) {
  add_attempt({3});
  add_attempt({3});
  log_block();
  EXPECT_EQ(receive_report(2, 0b01, {2, Acceptance{2}}),
            (Lines{"to 3: Resolve b1{0} abort", "log: Learn b1{0} ballot 1 abort chosen"}));
  receive_vote(3, 0b11, 10);
  receive_acceptance(1, 0b10);
  apply_log();
  EXPECT_EQ(take_events(), (Lines{"0 aborted", "1 committed@10"}));
}

TEST_F(DeciderRecoveryTest, ANewLeaderResumesEachSlotFromItsLoggedState) {
  add_attempt({3});
  add_attempt({3});
  add_attempt({3}, 50ms);
  add_attempt({3}, 50ms);
  log_block();
  receive_vote(3, 0b1111, 10);
  receive_acceptance(1, 0b0001);
  advance_time(kRevocationTime + 1ms);
  apply_log();
  EXPECT_EQ(take_events(), Lines{"0 committed@10"});

  replace_leader();
  EXPECT_EQ(take_events(), (Lines{"1 inherited", "2 inherited", "3 inherited"}));
  // As from the failover buffer. Slot 1 is revoked, so only slot 2 can still commit.
  EXPECT_EQ(receive_acceptance(1, 0b0110),
            (Lines{"to 3: Resolve b1{0} commit@10", "to 1: Learn b1{2,3}", "to 2: Learn b1{2,3}",
                   "to 1: Accept b1{1} ballot 3 abort", "to 2: Accept b1{1} ballot 1 abort",
                   "log: Learn b1{2} ballot 0 commit@10 chosen"}));
  // No witness answers the query for slot 3.
  EXPECT_EQ(wait_for_output(13ms), Lines{"log: Accept b1{3} ballot 1 abort"});
}

TEST_F(DeciderRecoveryTest, ANewLeaderResumesTheMostCriticalBlockFirst) {
  add_attempt({3}, {}, {.criticality = 2});
  add_attempt({3}, {}, {.criticality = 9});
  log_block();
  replace_leader();
  EXPECT_EQ(run_poll(), (Lines{"to 1: Learn b2{0}", "to 2: Learn b2{0}", "to 1: Learn b1{0}",
                               "to 2: Learn b1{0}"}));

  // Near the deadline, it has no time to query the witnesses.
  node.now.wall += kDeadline - 10ms;
  replace_leader();
  EXPECT_EQ(run_poll(),
            (Lines{"log: Accept b2{0} ballot 1 abort", "log: Accept b1{0} ballot 1 abort"}));
}

TEST_F(DeciderRecoveryTest, ANewLeaderAbortsTheVoteOnABlockThatWasNeverLogged) {
  add_attempt({3});
  run_poll();
  replace_leader();
  EXPECT_EQ(receive_vote(3, 0b1, 10), Lines{"to 3: Resolve b1{0} abort"});
  EXPECT_TRUE(decider->make_watermark().is_closed(block));
}

}  // namespace
}  // namespace firmdb::txn

// Transactions whose leaders have recurring stalls.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

constexpr SiteId kHome = 0;
/// It is not a witness of kHome.
constexpr SiteId kParticipant = 3;

class RecurringStallTest : public EngineTest {
 protected:
  using EngineTest::EngineTest;

  void pause_site(SiteId site, Duration duration) {
    faults.pause_nodes(cluster.list_nodes_at(site), duration);
  }

  void stall_twice(SiteId site) {
    for (int count = 0; count < 2; ++count) {
      pause_site(site, 20ms);
      run_for(300ms);
    }
  }

  Submission submit_action(Duration timeout, Criticality criticality = kMaxCriticality) {
    return submit_call(kHome, "shed", {kParticipant, 0, -1}, {timeout, criticality});
  }

  /// The vote arrives 23 ms before the deadline, and a decision takes about 13 ms.
  Decision run_with_late_vote(Criticality criticality = kMaxCriticality) {
    pause_site(kParticipant, 130ms);
    return wait_for_answer(submit_action(160ms, criticality));
  }
};

TEST_F(RecurringStallTest, LateVoteAbortsWithoutEarlierStalls) {
  EXPECT_THAT(run_with_late_vote(), is_aborted(Reason::kDeadlineMissed));
}

TEST_F(RecurringStallTest, LateVoteCommitsIfHomeStalls) {
  stall_twice(kHome);
  EXPECT_THAT(run_with_late_vote(), is_committed());
}

TEST_F(RecurringStallTest, LateVoteCommitsIfTheParticipantStalls) {
  stall_twice(kParticipant);
  EXPECT_THAT(run_with_late_vote(), is_committed());
}

TEST_F(RecurringStallTest, LowerClassKeepsItsReserve) {
  stall_twice(kHome);
  ASSERT_THAT(wait_for_answer(submit_action(160ms)), is_committed());
  EXPECT_THAT(run_with_late_vote(1), is_aborted(Reason::kDeadlineMissed));
}

TEST_F(RecurringStallTest, ReserveReturnsAfterTheStallsEnd) {
  stall_twice(kHome);
  run_for(10s);
  EXPECT_THAT(run_with_late_vote(), is_aborted(Reason::kDeadlineMissed));
}

TEST_F(RecurringStallTest, LongerStallOfHomeStartsNoRecovery) {
  stall_twice(kHome);
  const Submission action = submit_action(120ms);
  run_until_sent<site::Prepare>(kHome);
  pause_site(kHome, 90ms);
  const Decision decision = wait_for_answer(action);
  EXPECT_THAT(decision, is_committed());
  EXPECT_EQ(decision.timeline.attempt_count, 1);
  EXPECT_EQ(get_counter("witness_ballots"), 0);
}

TEST_F(RecurringStallTest, WitnessesReleaseTheLocksOfAPausedHomeInTime) {
  stall_twice(kHome);
  const Submission action = submit_action(60ms);
  run_until_sent<site::Prepare>(kHome);
  pause_site(kHome, 1s);
  run_for(kRoundTrip);
  ASSERT_GT(count_locks(kParticipant), 0);
  run_until(action.deadline + kAnswerGrace);
  EXPECT_EQ(count_locks(kParticipant), 0);
}

class WideAreaStallTest : public RecurringStallTest {
 protected:
  WideAreaStallTest()
      : RecurringStallTest(
            [](ClusterOptions& options) { options.placement = Placement::kNearestSites; }) {}
};

TEST_F(WideAreaStallTest, FailoverStaysReserved) {
  for (int count = 0; count < 2; ++count) {
    faults.pause_nodes(cluster.list_replicas(kHome, 0), 20ms);
    run_for(300ms);
  }
  EXPECT_THAT(wait_for_answer(submit_action(45ms)),
              ends_with(Status::kRefused, Reason::kDeadlineMissed));
}

}  // namespace
}  // namespace firmdb::sim

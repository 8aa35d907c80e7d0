// A participant acts on a decision before it has logged it.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

class EarlyReleaseTest : public EngineTest {
 public:
  static constexpr Duration kSyncDelay = 40ms;

  /// Slows the disks of site 3 after its vote, and returns when it has received the decision.
  Decision run_until_resolved(const Submission& call) {
    run_until_sent<site::YesVote>(3);
    EXPECT_EQ(count_locks(3), 1);
    faults.slow_disks(cluster.list_nodes_at(3), kSyncDelay, 1s);
    Decision decision = wait_for_answer(call);
    run_for((kRoundTrip / 2) + 1ms);
    return decision;
  }

  void expect_prompt_read(std::int64_t expected_load) {
    const Submission read = submit_sql(3, "SELECT load_kw FROM feeder WHERE site = 3 AND id = 0");
    EXPECT_THAT(wait_for_answer(read).result.rows, testing::ElementsAre(Row{expected_load}));
    EXPECT_LT(read.get_latency(), kSyncDelay / 10);
  }
};

TEST_F(EarlyReleaseTest, ReaderSeesACommitThatIsNotLoggedYet) {
  EXPECT_THAT(run_until_resolved(submit_call(0, "shed", {3, 0, 10})), is_committed());
  EXPECT_EQ(count_locks(3), 0);
  expect_prompt_read(kInitialLoad - 10);
}

TEST_F(EarlyReleaseTest, ReaderIgnoresAnAbortThatIsNotLoggedYet) {
  const Submission call =
      submit_sql(0, "DO $$ BEGIN CALL shed(3, 0, 10); CALL shed(2, 0, 1000); END $$");
  EXPECT_THAT(run_until_resolved(call), is_aborted(Reason::kConstraintViolation));
  EXPECT_EQ(count_locks(3), 0);
  expect_prompt_read(kInitialLoad);
}

TEST_F(EarlyReleaseTest, CommitIsAppliedOnceAfterItsRecordIsLost) {
  EXPECT_THAT(run_until_resolved(submit_call(0, "shed", {3, 0, 10})), is_committed());
  faults.cut_power(cluster.list_nodes_at(3), 10ms);
  run_for(2s);
  EXPECT_EQ(get_load(3, 0), kInitialLoad - 10);
}

/// The leader of site 3 misses a commit, and site 1 does not hear from its successor.
class DeposedParticipantTest : public EngineTest {
 public:
  void depose_leader_after_vote(Duration timeout, Duration pause_duration) {
    faults.slow_disks(cluster.list_nodes_at(2), 20ms, 20ms);
    call_ = submit_sql(0, "DO $$ BEGIN CALL shed(3, 0, 10); CALL shed(2, 0, 10); END $$",
                       {.timeout = timeout});
    run_until_sent<site::YesVote>(3);
    faults.pause_nodes({deposed_}, pause_duration);
    faults.isolate_from_replicas(*deposed_, pause_duration + 100ms);
    cut_ = links.add_fault(make_successor_fault(1));
    repair_time_ = cluster.get_time() + pause_duration + 100ms;
  }

  [[nodiscard]] LinkFault make_successor_fault(SiteId destination) const {
    return {[id = deposed_->get_id(), destination](const Host& sender, const Host& receiver) {
      return sender.node && sender.node->site == 3 && *sender.node != id &&
             receiver.location == destination;
    }};
  }

  void expect_read_of_both_writes() {
    const Submission read =
        submit_sql(1, "SELECT load_kw FROM feeder WHERE site IN (2, 3) AND id = 0");
    EXPECT_THAT(wait_for_answer(call_), is_committed());
    run_until(repair_time_);
    links.remove_fault(cut_);
    EXPECT_THAT(wait_for_answer(read).result.rows,
                testing::ElementsAre(Row{kInitialLoad - 10}, Row{kInitialLoad - 10}));
  }

  Links& links = cluster.get_world().links;

 private:
  Node* deposed_ = &get_leader(3);
  Submission call_;
  Links::FaultId cut_ = 0;
  WallTime repair_time_;
};

TEST_F(DeposedParticipantTest, ReplyToADelayedInquiryDoesNotHideACommit) {
  depose_leader_after_vote(1s, 100ms);
  const Links::FaultId delay = links.add_fault(
      {.matches = make_successor_fault(0).matches, .loss_ratio = 0, .queue_delay = 65ms});
  run_until_sent<site::Inquire>(3);
  run_for(1ms);
  links.remove_fault(delay);
  expect_read_of_both_writes();
}

TEST_F(DeposedParticipantTest, RecoveryOfAForgottenAttemptDoesNotHideItsCommit) {
  depose_leader_after_vote(200ms, 600ms);
  // Neither witness knows of the successor, so both accept the deposed leader's request.
  links.add_fault(make_successor_fault(2));
  run_for(15ms);
  expect_read_of_both_writes();
}

}  // namespace
}  // namespace firmdb::sim

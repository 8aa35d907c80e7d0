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

}  // namespace
}  // namespace firmdb::sim

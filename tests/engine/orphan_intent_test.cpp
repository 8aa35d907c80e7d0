// Intents and locks whose release was lost, or whose home cannot hear their site.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

class OrphanIntentTest : public EngineTest {
 public:
  /// A minor call of site 0 has voted there, and waits at site 3 for the lock of `holder`.
  OrphanIntentTest() {
    run_statement(holder, "SELECT * FROM feeder WHERE site = 3 AND id = 0 FOR UPDATE");
    submit_call(0, "shed_pair", {0, 10}, {20s, 0});
    run_for(100ms);
  }

  void lose_abort() {
    faults.isolate_sites({0}, Direction::kBoth, 600ms);
    run_sql(0, "SELECT * FROM feeder WHERE site = 0", {100ms, kMaxCriticality});
    run_for(1s);
    commit_transaction(holder);
    run_for(50ms);
  }

  Decision update_row() {
    return run_sql(3, "UPDATE feeder SET load_kw = load_kw / 2 WHERE site = 3 AND id = 0",
                   {300ms, kMaxCriticality});
  }

  Submission holder = begin_transaction(3, {10s, 5});
};

TEST_F(OrphanIntentTest, CriticalWorkRemovesIt) {
  lose_abort();
  EXPECT_THAT(update_row(), is_committed());
}

TEST_F(OrphanIntentTest, TheWatermarkRemovesIt) {
  lose_abort();
  run_for(1500ms);
  EXPECT_EQ(count_locks(3), 0);
}

TEST_F(OrphanIntentTest, WitnessesRemoveItIfHomeReceivesNothing) {
  faults.isolate_sites({0}, Direction::kIncoming, 5s);
  run_for(500ms);
  commit_transaction(holder);
  run_for(50ms);
  EXPECT_THAT(update_row(), is_committed());
}

using LostUnlockTest = EngineTest;

TEST_F(LostUnlockTest, RollbackDuringACutReleasesLocksAfterTheRepair) {
  const Submission block = begin_transaction(0, {20s, 5});
  run_statement(block, "SELECT * FROM feeder WHERE site = 3 AND id = 0 FOR UPDATE");
  faults.isolate_sites({3}, Direction::kBoth, 600ms);
  run_statement(block, "SELECT 1 / 0");
  ASSERT_NE(wait_for_answer(block).status, Status::kCommitted);
  ASSERT_EQ(count_locks(3), 1);
  run_for(1500ms);
  EXPECT_EQ(count_locks(3), 0);
}

}  // namespace
}  // namespace firmdb::sim

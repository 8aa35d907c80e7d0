// A lost site cannot acknowledge outcomes, which must not keep other sites from dropping blocks.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using LostSiteWatermarkTest = EngineTest;

TEST_F(LostSiteWatermarkTest, InheritedAbortsDoNotStopTheWatermark) {
  const auto count_voted_blocks = [&](SiteId site) {
    const std::vector<protocol::Metric> metrics = get_leader(site).get_shard().get_status().metrics;
    return std::ranges::find(metrics, "firmdb_voted_blocks", &protocol::Metric::name)->value;
  };
  // Each has its own block, and a logged vote at site 3 that site 0 does not hear.
  faults.cut_links(3, {0, 1, 2}, Direction::kOutgoing, 200ms);
  for (int count = 0; count < 1200; ++count) {
    submit_call(0, "shed", {3, count % 4, -1}, {1s, kMaxCriticality});
    run_for(50us);
  }
  faults.kill_nodes({&get_leader(0)}, 1s);
  faults.kill_nodes(cluster.list_nodes_at(3), 10s);
  run_for(3s);
  for (int count = 0; count < 50; ++count) {
    query_rows(0, "CALL shed(1, 0, 1)");
  }
  run_for(3s);
  EXPECT_EQ(count_voted_blocks(1), 0);
  run_until(faults.get_repair_time() + 5s);
  EXPECT_EQ(count_locks(3), 0);
  EXPECT_EQ(count_voted_blocks(3), 0);
  EXPECT_EQ(get_load(3, 0), kInitialLoad);
}

TEST_F(LostSiteWatermarkTest, UnacknowledgedCommitsDoNotStopTheWatermark) {
  constexpr int kCallCount = 1200;
  // The lock delays each commit until site 3, which has voted, is lost.
  const Submission holder = begin_transaction(0, {20s, kMaxCriticality});
  run_statement(holder, "SELECT * FROM feeder WHERE site = 2");
  std::vector<Submission> calls;
  for (int count = 0; count < kCallCount; ++count) {
    calls.push_back(submit_sql(0, "DO $$ BEGIN CALL shed(2, 0, -1); CALL shed(3, 0, -1); END $$",
                               {30s, kMaxCriticality}));
    run_for(500us);
  }
  run_for(50ms);
  faults.kill_nodes(cluster.list_nodes_at(3), 10s);
  ASSERT_THAT(commit_transaction(holder), is_committed());
  for (const Submission& call : calls) {
    ASSERT_THAT(wait_for_answer(call), is_committed());
  }
  for (int count = 0; count < 50; ++count) {
    query_rows(0, "CALL shed(1, 0, 1)");
  }
  run_for(3s);
  const std::vector<protocol::Metric> metrics = get_leader(1).get_shard().get_status().metrics;
  EXPECT_EQ(std::ranges::find(metrics, "firmdb_voted_blocks", &protocol::Metric::name)->value, 0);
  run_until(faults.get_repair_time() + 5s);
  EXPECT_EQ(get_load(3, 0), kInitialLoad + kCallCount);
}

}  // namespace
}  // namespace firmdb::sim

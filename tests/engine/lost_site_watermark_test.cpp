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

}  // namespace
}  // namespace firmdb::sim

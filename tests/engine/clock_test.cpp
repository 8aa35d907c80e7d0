// A wall clock step on one node.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

/// The parameter is the step of site 0's leader in milliseconds.
class ClockStepTest : public EngineTest, public testing::WithParamInterface<int> {
 public:
  void expect_correct_freshness(int line) {
    const std::string query = fmt::format("SELECT mw FROM flow WHERE site = 0 AND line = {}", line);
    const WallTime expires_at = cluster.get_time() + 30ms;
    EXPECT_EQ(publish_flow(0, line, 1, kValidity - 30ms).accepted_count, 1);
    EXPECT_THAT(run_sql(0, query, {20ms}), is_committed());
    run_until(expires_at);
    EXPECT_THAT(run_sql(0, query, {20ms}), is_aborted(Reason::kStaleReading));
  }

  void expect_commits_from_every_site() {
    for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
      EXPECT_THAT(run_sql(site, "CALL shed_pair(0, 1)", {60ms}), is_committed()) << site;
    }
  }
};

TEST_P(ClockStepTest, FreshnessFollowsTrueTime) {
  faults.step_clocks({&get_leader(0)}, GetParam() * 1ms, 1s);
  expect_correct_freshness(0);
  run_for(500ms);
  expect_correct_freshness(1);
  run_until(faults.get_repair_time());
  expect_correct_freshness(2);
}

TEST_P(ClockStepTest, NoSiteIsHarmedDuringOrAfterTheStep) {
  Node& node = get_leader(0);
  faults.step_clocks({&node}, GetParam() * 1ms, 1s);
  expect_commits_from_every_site();
  run_for(500ms);
  EXPECT_FALSE(node.is_running_leader());
  EXPECT_THAT(node.get_shard().get_status().warnings,
              testing::Contains(testing::HasSubstr("clock")));
  run_until(faults.get_repair_time());
  expect_commits_from_every_site();
}

INSTANTIATE_TEST_SUITE_P(Steps, ClockStepTest, testing::Values(50, -50, 28'800'000, -28'800'000));

}  // namespace
}  // namespace firmdb::sim

// A leader that was paused or stopped while its site's clocks stepped.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

class MissedStepTest : public EngineTest {
 public:
  MissedStepTest() {
    define(R"(CREATE TABLE slow_flow (site integer PRIMARY KEY, sampled_at timestamptz)
              WITH (site_column = site, time_column = sampled_at, valid_for = '3s');)");
    std::erase(followers, &leader);
  }

  void publish_sample(Duration clock_offset) {
    const PublishResult result = clients[0]->wait_for(clients[0]->start_request<PublishResult>(
        &client::ClientCore::publish_readings, "slow_flow",
        std::vector<Row>{{std::int64_t{0}, cluster.get_time() + clock_offset}}));
    EXPECT_EQ(result.accepted_count, 1);
  }

  Decision read_sample() { return run_sql(0, "SELECT * FROM slow_flow WHERE site = 0", {100ms}); }

  Node& leader = get_leader(0);
  std::vector<Node*> followers = cluster.list_replicas(0);
};

TEST_F(MissedStepTest, ReadingExpiresIfTheNextLeaderWasPausedAcrossAStepAndItsCorrection) {
  faults.pause_nodes({followers[0]}, 2600ms);
  faults.step_clocks(cluster.list_replicas(0), 1s, 1s);
  run_for(500ms);
  const WallTime sampled_at = cluster.get_time();
  publish_sample(1s);
  run_for(100ms);
  faults.kill_nodes({&leader}, 1h);
  // This one measures the correction, but its slow disk lets the other serve first.
  followers[1]->get_shard().begin_shutdown();
  faults.slow_disks({followers[1]}, 5ms, 1h);
  run_until(sampled_at + 3200ms);
  ASSERT_EQ(&get_leader(0), followers[0]);
  EXPECT_THAT(read_sample(), is_aborted(Reason::kStaleReading));
}

TEST_F(MissedStepTest, ReadingSurvivesIfTheNextLeaderMissedALoggedStepAndItsLoggedCorrection) {
  faults.isolate_from_replicas(*followers[0], 200ms);
  run_for(50ms);
  faults.step_clocks({&leader, followers[1]}, -50ms, 100ms);
  run_for(300ms);
  publish_sample({});
  leader.get_shard().transfer_leadership(followers[0]->get_id().replica);
  run_for(200ms);
  ASSERT_EQ(&get_leader(0), followers[0]);
  EXPECT_THAT(read_sample(), is_committed());
}

TEST_F(MissedStepTest, ReadingSurvivesARollingRestartAfterAnEarlierStep) {
  faults.step_clocks(cluster.list_replicas(0), -1s, 1h);
  run_for(3s);
  publish_sample(-1s);
  Node& restarted = *followers[followers[0] == &get_leader(0) ? 1 : 0];
  faults.cut_power({&restarted}, 10ms);
  run_for(150ms);
  get_leader(0).get_shard().transfer_leadership(restarted.get_id().replica);
  run_for(300ms);
  ASSERT_EQ(&get_leader(0), &restarted);
  EXPECT_THAT(read_sample(), is_committed());
}

TEST_F(MissedStepTest, ReadingSurvivesTheReturnOfALeaderThatCouldNotLogAStep) {
  for (Duration clock_offset = 1s; clock_offset <= 3s; clock_offset += 1s) {
    // Site time steps only when a majority of the clocks has.
    faults.step_clocks({followers[0]}, 1s, 1h);
    run_for(1s);
    faults.isolate_from_replicas(leader, 1s);
    faults.step_clocks({&leader, followers[1]}, 1s, 1h);
    run_for(3s);
    ASSERT_NE(&get_leader(0), &leader);
    publish_sample(clock_offset);
    run_for(100ms);
    get_leader(0).get_shard().transfer_leadership(leader.get_id().replica);
    run_for(500ms);
    ASSERT_EQ(&get_leader(0), &leader);
    EXPECT_THAT(read_sample(), is_committed()) << clock_offset.count();
  }
}

}  // namespace
}  // namespace firmdb::sim

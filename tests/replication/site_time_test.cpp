#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/replication/test_shard.h"

namespace firmdb::replication {
namespace {

/// The parameters are the clock step in milliseconds and the replica count.
class SiteTimeTest : public testing::TestWithParam<std::tuple<int, int>> {
 protected:
  static constexpr Duration kMaxSkew = 500us;
  static constexpr Duration kMeasurementError = 150us;

  SiteTimeTest() {
    for (Machine& machine : shard_.machines) {
      machine.process.step_wall_clock(shard_.random.draw_duration(-kMaxSkew, kMaxSkew));
    }
  }

  /// Checks site time after every event on each replica that knows a leader.
  void expect_correct_site_time(Duration duration) {
    Duration worst_error{};
    const auto measure_error = [&] {
      for (Machine& machine : shard_.machines) {
        if (machine.node && machine.node->get_replica().get_leader()) {
          const WallTime time =
              machine.node->get_replica().get_site_time(machine.process.read_clocks());
          worst_error = std::max(worst_error, std::chrono::abs(time - shard_.scheduler.get_time()));
        }
      }
      return false;
    };
    shard_.scheduler.run_until(measure_error, duration);
    EXPECT_LE(worst_error.count(), (kMaxSkew + kMeasurementError).count());
    EXPECT_NE(shard_.find_leader(), nullptr);
  }

  const Duration step_ = std::chrono::milliseconds(std::get<0>(GetParam()));
  TestShard shard_{
      {.replica_count = static_cast<ReplicaIndex>(std::get<1>(GetParam())), .replay_ratio = 0.05}};
};

TEST_P(SiteTimeTest, LeaderWithASteppedClockHandsOverAndWarns) {
  Machine& leader = shard_.wait_until_stable();
  leader.process.step_wall_clock(step_);
  expect_correct_site_time(1s);
  EXPECT_NE(shard_.find_leader(), &leader);
  EXPECT_THAT(leader.node->get_status().warnings,
              testing::Contains(testing::HasSubstr("max_clock_error")));
  leader.process.step_wall_clock(-step_);
  expect_correct_site_time(10ms);
  EXPECT_THAT(leader.node->get_status().warnings, testing::IsEmpty());
  shard_.get_peer(leader).process.step_wall_clock(step_);
  expect_correct_site_time(1s);
}

TEST_P(SiteTimeTest, ReplicaWithASteppedClockIsNotElectedWhileAnotherCanLead) {
  Machine& leader = shard_.wait_until_stable();
  Machine& stepped = shard_.get_peer(leader);
  stepped.process.step_wall_clock(step_);
  leader.crash_node();
  expect_correct_site_time(5s);
  EXPECT_NE(shard_.find_leader(), &stepped);
  EXPECT_EQ(shard_.checker.get_leader_count(), 2);
}

TEST_P(SiteTimeTest, StepLongAfterAPeerDied) {
  Machine& leader = shard_.wait_until_stable();
  shard_.get_peer(leader).crash_node();
  expect_correct_site_time(3s);
  leader.process.step_wall_clock(step_);
  expect_correct_site_time(3s);
  leader.process.step_wall_clock(-step_);
  expect_correct_site_time(1s);
}

TEST_P(SiteTimeTest, StartWithAWrongClockThenPause) {
  shard_.machines[0].process.step_wall_clock(step_);
  expect_correct_site_time(500ms);
  shard_.machines[1].process.pause();
  expect_correct_site_time(500ms);
  shard_.machines[1].process.resume();
  expect_correct_site_time(500ms);
}

TEST(WrongClockTest, SuccessorWithAWrongClockHandsOverWhenTheCorrectReplicaReturns) {
  TestShard shard({});
  Machine& first = shard.wait_until_stable();
  shard.get_peer(first, 1).process.step_wall_clock(-9ms);
  shard.get_peer(first, 2).process.step_wall_clock(5ms);
  shard.scheduler.run_for(1s);
  first.process.pause();
  shard.scheduler.run_for(3s);
  Machine* const successor = shard.find_leader();
  ASSERT_THAT(successor, testing::Not(testing::AnyOf(nullptr, &first)));
  first.process.resume();
  shard.scheduler.run_for(3s);
  EXPECT_EQ(shard.find_leader(), &first);
  EXPECT_EQ(successor->node->get_replica().get_leadership_loss_cause(), "clock_wrong");
}

INSTANTIATE_TEST_SUITE_P(Steps, SiteTimeTest,
                         testing::Combine(testing::Values(50, -50, 28'800'000, -28'800'000),
                                          testing::Values(3, 5)));

}  // namespace
}  // namespace firmdb::replication

#include <gtest/gtest.h>

#include "tests/replication/test_shard.h"

namespace firmdb::replication {
namespace {

TEST(MinorityClockTest, RestartedReplicaDoesNotCountItsClockForASilentPeer) {
  for (const Duration step : {Duration(-10s), Duration(10s)}) {
    TestShard shard({.replica_count = 5});
    Machine& restarted = shard.machines[0];
    restarted.process.step_wall_clock(step);
    shard.machines[1].process.step_wall_clock(step);
    shard.wait_until_stable();
    shard.machines[4].crash_node();
    restarted.crash_node();
    restarted.start_node();
    shard.wait_until([&] { return restarted.get_role() != "recovering"; });
    for (const Duration delay : {Duration(), Duration(5s)}) {
      shard.scheduler.run_for(delay);
      const WallTime time =
          restarted.node->get_replica().get_site_time(restarted.process.read_clocks());
      EXPECT_LE(std::chrono::abs(time - shard.scheduler.get_time()), 1ms);
    }
  }
}

}  // namespace
}  // namespace firmdb::replication

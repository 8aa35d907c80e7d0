// A replica whose disk hangs keeps running, and its peers need it to restart.
#include <gtest/gtest.h>

#include "tests/replication/test_shard.h"

namespace firmdb::replication {
namespace {

class HangingDiskTest : public testing::Test {
 protected:
  /// Returns the successor of the leader whose disk hangs.
  Machine& stall_leader() {
    stalled_.disk.stall_syncs(1h);
    shard_.wait_for_failover(stalled_);
    shard_.scheduler.run_for(100ms);
    return *shard_.find_leader();
  }

  void expect_commits() {
    shard_.scheduler.run_for(2s);
    ASSERT_NE(shard_.find_leader(), nullptr);
    EXPECT_LT(shard_.measure_commit_gap(1s), 500ms);
  }

  TestShard shard_{{}};
  Machine& stalled_ = shard_.wait_until_stable();
};

TEST_F(HangingDiskTest, RestartedLeaderCatchesUp) {
  Machine& leader = stall_leader();
  leader.crash_node();
  shard_.scheduler.run_for(100ms);
  leader.start_node();
  expect_commits();
}

TEST_F(HangingDiskTest, RestartedPeersCopyAnEntryThatOnlyItHas) {
  stall_leader();
  const std::array peers{&shard_.get_peer(stalled_, 1), &shard_.get_peer(stalled_, 2)};
  for (Machine* peer : peers) {
    peer->disk.add_sync_delay(100ms);
  }
  shard_.scheduler.run_for(20ms);
  for (Machine* peer : peers) {
    peer->crash_node();
    peer->disk.add_sync_delay(-100ms);
  }
  shard_.scheduler.run_for(100ms);
  for (Machine* peer : peers) {
    peer->start_node();
  }
  expect_commits();
  EXPECT_GT(peers[0]->node->get_counter("log_copies"), 0);
}

}  // namespace
}  // namespace firmdb::replication

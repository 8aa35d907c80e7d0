// Failover while one follower is far behind in applying or receiving the log, in simulated time.
#include <gtest/gtest.h>

#include "tests/replication/test_shard.h"

namespace firmdb::replication {
namespace {

/// A replay of the log takes 200 ms, and so does a restore of a checkpoint.
class LaggingReplicaTest : public testing::Test {
 protected:
  explicit LaggingReplicaTest(const ReplicaOptions& options = {}, Duration round_trip = 200us)
      : shard_(
            {.round_trip = round_trip,
             .replica = options,
             .load = {.entry_bytes = 8'000, .snapshot_chunk_count = 2'000, .apply_time = 100us}}) {
    shard_.scheduler.run_for(2s);
  }

  void restart_lagging_replica() {
    lagging_.crash_node();
    lagging_.start_node();
    shard_.wait_until([&] { return lagging_.get_role() != "recovering"; });
  }

  /// Crashes the leader when `ready_` lacks its last entries.
  Duration measure_failover_to_shorter_log() {
    shard_.cut_links = {{leader_.index, ready_.index}};
    shard_.scheduler.run_for(2ms + shard_.options.round_trip / 2);
    EXPECT_GT(lagging_.node->get_status().last_index, ready_.node->get_status().last_index);
    leader_.crash_node();
    return shard_.wait_for_failover(leader_);
  }

  /// Restarts each replica, the leader last, and continues when its role is "follower". Returns the
  /// longest time without a commit.
  Duration measure_rolling_restart() {
    Duration longest_gap{};
    std::uint64_t commit_count = 0;
    WallTime last_commit = shard_.scheduler.get_time();
    const auto measure_until = [&](const auto& condition) {
      shard_.wait_until([&] {
        const WallTime now = shard_.scheduler.get_time();
        longest_gap = std::max(longest_gap, now - last_commit);
        if (commit_count != shard_.checker.get_commit_count()) {
          commit_count = shard_.checker.get_commit_count();
          last_commit = now;
        }
        return condition();
      });
    };
    for (Machine* machine : {&lagging_, &ready_, &leader_}) {
      machine->node->get_replica().begin_shutdown();
      const WallTime stop_time = shard_.scheduler.get_time() + 5ms;
      measure_until([&] { return shard_.scheduler.get_time() >= stop_time; });
      const std::uint64_t count_at_restart = shard_.checker.get_commit_count();
      machine->crash_node();
      machine->start_node();
      measure_until([&] { return machine->get_role() == "follower"; });
      EXPECT_GE(machine->node->get_applied_count(), count_at_restart);
    }
    measure_until([&] { return shard_.find_leader() != nullptr; });
    return longest_gap;
  }

  TestShard shard_;
  Machine& leader_ = shard_.wait_until_stable();
  /// It would time out first.
  Machine& lagging_ = shard_.get_peer(leader_, 1);
  Machine& ready_ = shard_.get_peer(leader_, 2);
};

TEST_F(LaggingReplicaTest, ReplayingReplicaWithTheLongestLogHandsOver) {
  restart_lagging_replica();
  EXPECT_LE(measure_failover_to_shorter_log().count(), 17'000);
  EXPECT_EQ(shard_.find_leader(), &ready_);
  EXPECT_LE(shard_.measure_commit_gap(500ms), 3ms);
}

TEST_F(LaggingReplicaTest, ReplicaThatHasNotLearnedTheCommitIndexDoesNotCampaignFirst) {
  shard_.options.load.proposal_interval = {};
  shard_.scheduler.run_for(5ms);
  shard_.should_drop = [&](const TestShard::SentMessage& message, const MessageBody& body) {
    return message.from == leader_.index && message.to == lagging_.index &&
           std::holds_alternative<Append>(body);
  };
  restart_lagging_replica();
  shard_.scheduler.run_for(5ms);
  leader_.crash_node();
  EXPECT_LE(shard_.wait_for_failover(leader_).count(), 15'000);
  EXPECT_EQ(lagging_.node->get_counter("elections"), 0);
}

TEST_F(LaggingReplicaTest, ReplayingReplicaIsNoSuccessorUntilItHasFinished) {
  restart_lagging_replica();
  leader_.node->get_replica().transfer_leadership(lagging_.index);
  EXPECT_LE(shard_.measure_commit_gap(500ms).count(), 5'000);
  EXPECT_EQ(shard_.find_leader(), &lagging_);
}

TEST_F(LaggingReplicaTest, ReplicaIsNoSuccessorUntilItHasCaughtUpAfterAPartition) {
  shard_.isolate_machine(lagging_);
  shard_.scheduler.run_for(1s);
  shard_.options.load.apply_time = 300us;
  shard_.cut_links.clear();
  leader_.node->get_replica().transfer_leadership(lagging_.index);
  EXPECT_LE(shard_.measure_commit_gap(900ms).count(), 5'000);
  EXPECT_EQ(shard_.find_leader(), &lagging_);
}

TEST_F(LaggingReplicaTest, ReplayOnAllReplicasDoesNotRotateLeadership) {
  for (Machine& machine : shard_.machines) {
    machine.crash_node();
    machine.start_node();
  }
  EXPECT_LE(shard_.measure_commit_gap(1s).count(), 300'000);
  EXPECT_LE(shard_.checker.get_leader_count(), 3);
}

TEST_F(LaggingReplicaTest, RollingRestartThatWaitsForTheRoleFollowerKeepsCommitting) {
  EXPECT_LE(measure_rolling_restart().count(), 5'000);
}

TEST_F(LaggingReplicaTest, ReplicaWithABacklogAfterAPartitionHasTheRoleLagging) {
  shard_.isolate_machine(lagging_);
  shard_.scheduler.run_for(1s);
  shard_.options.load.apply_time = 300us;
  shard_.cut_links.clear();
  shard_.scheduler.run_for(120ms);
  EXPECT_EQ(lagging_.get_role(), "lagging");
  const std::uint64_t commit_count = shard_.checker.get_commit_count();
  shard_.wait_until([&] { return lagging_.get_role() == "follower"; });
  EXPECT_GE(lagging_.node->get_applied_count(), commit_count);
}

TEST_F(LaggingReplicaTest, ShortBacklogKeepsTheRoleFollower) {
  shard_.options.load.apply_time = 300us;
  shard_.cut_links = {{leader_.index, lagging_.index}};
  shard_.scheduler.run_for(6ms);
  shard_.cut_links.clear();
  EXPECT_FALSE(shard_.scheduler.run_until([&] { return lagging_.get_role() == "lagging"; }, 500ms));
}

TEST(DistantLaggingReplicasTest, DelayedCandidaciesAddLittleToAWholeShardRestart) {
  TestShard shard({.replica_count = 5, .round_trip = 10ms});
  shard.scheduler.run_for(1s);
  for (Machine& machine : shard.machines) {
    machine.crash_node();
    machine.start_node();
  }
  EXPECT_LE(shard.measure_commit_gap(1s).count(), 180'000);
}

/// The parameter is the time from the lagging replica's restart to the leader's failure, in
/// milliseconds.
class DistantLaggingReplicaTest : public LaggingReplicaTest,
                                  public testing::WithParamInterface<int> {
 protected:
  DistantLaggingReplicaTest() : LaggingReplicaTest({}, 10ms) {}
};

TEST_P(DistantLaggingReplicaTest, ReplicaThatHasNearlyCaughtUpKeepsTheLeadership) {
  restart_lagging_replica();
  shard_.scheduler.run_for(GetParam() * 1ms);
  // A handover would end after 78 ms.
  EXPECT_LE(measure_failover_to_shorter_log().count(), 70'000);
  shard_.scheduler.run_for(100ms);
  EXPECT_EQ(shard_.find_leader(), &lagging_);
}

INSTANTIATE_TEST_SUITE_P(Times, DistantLaggingReplicaTest, testing::Values(152, 160, 168));

class RestoringReplicaTest : public LaggingReplicaTest {
 protected:
  RestoringReplicaTest()
      : LaggingReplicaTest({.checkpoint_log_bytes = 4 << 20, .checkpoint_chunk_interval = 10us}) {}
};

TEST_F(RestoringReplicaTest, RestoringReplicaWithTheLongestLogHandsOver) {
  restart_lagging_replica();
  ASSERT_GT(lagging_.node->get_status().checkpoint_index,
            lagging_.node->get_status().applied_index);
  EXPECT_LE(measure_failover_to_shorter_log().count(), 17'000);
}

TEST_F(RestoringReplicaTest, RollingRestartThatWaitsForTheRoleFollowerKeepsCommitting) {
  EXPECT_LE(measure_rolling_restart().count(), 5'000);
}

TEST_F(RestoringReplicaTest, ReplicaWithAnEmptyDiskIsAFollowerOnlyOnceItHasAppliedTheLog) {
  shard_.options.load.apply_time = 500us;
  const std::uint64_t commit_count = shard_.checker.get_commit_count();
  lagging_.crash_node();
  lagging_.disk.set_image({});
  lagging_.start_node();
  shard_.wait_until([&] { return lagging_.get_role() == "follower"; });
  EXPECT_GE(lagging_.node->get_applied_count(), commit_count);
}

}  // namespace
}  // namespace firmdb::replication

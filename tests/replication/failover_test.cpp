// Failover time and leader stability, in simulated time.
#include <gtest/gtest.h>

#include "sim/faults/stalls.h"
#include "tests/replication/test_shard.h"

namespace firmdb::replication {
namespace {

using Fault = std::function<void(TestShard&, Machine& leader)>;

/// The worst time from `fault` until another replica serves, over 100 seeds, idle and loaded, with
/// 3 and 5 replicas.
Duration measure_failover(const Fault& fault, TestShardOptions options = {}) {
  std::vector<Duration> times;
  for (options.seed = 1; options.seed <= 100; ++options.seed) {
    options.replica_count = options.seed % 2 == 0 ? 3 : 5;
    options.load.proposal_interval = options.seed % 3 == 0 ? 0us : 300us;
    TestShard shard(options);
    shard.wait_until_stable();
    shard.scheduler.run_for(shard.random.draw_duration(100ms, 110ms));
    Machine& leader = shard.wait_until_stable();
    fault(shard, leader);
    times.push_back(shard.wait_for_failover(leader));
  }
  std::sort(times.begin(), times.end());
  std::cout << "failover: median " << times[50].count() << " us, worst " << times.back().count()
            << " us\n";
  return times.back();
}

void pause_repeatedly(TestShard& shard, Machine& machine, const std::function<Duration()>& run_time,
                      const std::function<Duration()>& stop_time) {
  machine.process.pause();
  const Duration stop = stop_time();
  shard.scheduler.schedule_after(stop, [&machine] { machine.process.resume(); });
  shard.scheduler.schedule_after(stop + run_time(), [&, run_time, stop_time] {
    pause_repeatedly(shard, machine, run_time, stop_time);
  });
}

/// Freezes every replica for 1 to 6 ms, a fifth of the time, until `end`.
void stall_replicas(TestShard& shard, WallTime end) {
  for (Machine& machine : shard.machines) {
    // A process needs about 0.3 ms after a freeze until it sends.
    for (WallTime begin = shard.scheduler.get_time() + shard.random.draw_exponential(13300us);
         begin < end;) {
      const WallTime resume_time = begin + shard.random.draw_duration(1ms, 6ms) + 300us;
      shard.scheduler.schedule_at(begin, [&machine] { machine.process.pause(); });
      shard.scheduler.schedule_at(resume_time, [&machine] { machine.process.resume(); });
      begin = resume_time - 300us + shard.random.draw_exponential(13300us);
    }
  }
}

void crash_leader(TestShard& /*shard*/, Machine& leader) { leader.crash_node(); }

TEST(FailoverTest, DeadLeader) { EXPECT_LE(measure_failover(crash_leader), 15ms); }

TEST(FailoverTest, PausedLeader) {
  EXPECT_LE(measure_failover([](TestShard&, Machine& leader) { leader.process.pause(); }), 15ms);
}

TEST(FailoverTest, LeaderThatCannotSend) {
  EXPECT_LE(measure_failover([](TestShard& shard, Machine& leader) {
              shard.isolate_machine(leader, true, false);
            }),
            15ms);
}

TEST(FailoverTest, LeaderThatCannotReceive) {
  EXPECT_LE(measure_failover([](TestShard& shard, Machine& leader) {
              shard.isolate_machine(leader, false, true);
            }),
            15ms);
}

TEST(FailoverTest, IntermittentlySlowLeader) {
  for (const Duration stop_time : {5ms, 8ms, 30ms}) {
    EXPECT_LE(measure_failover([&](TestShard& shard, Machine& leader) {
                pause_repeatedly(shard, leader, [] { return 2ms; }, [=] { return stop_time; });
              }),
              stop_time > 10ms ? 15ms : 100ms);
  }
}

TEST(FailoverTest, LeaderHandsOverAfterTwoConsecutiveStalls) {
  EXPECT_LE(measure_failover([&](TestShard& shard, Machine& leader) {
              pause_repeatedly(shard, leader, [] { return 200us; }, [] { return 5ms; });
            }),
            15ms);
}

TEST(FailoverTest, LeaderHandsOverWhenItsDiskFails) {
  TestShard shard({});
  shard.scheduler.run_for(100ms);
  Machine& leader = shard.wait_until_stable();
  leader.disk.inject_failure();
  EXPECT_LE(shard.wait_for_failover(leader), 5ms);
  EXPECT_EQ(leader.get_role(), "failed");
}

TEST(FailoverTest, PastDiskStallsDoNotDelayTheElection) {
  const Fault crash_after_stall = [](TestShard& shard, Machine& leader) {
    for (const Duration delay : {80ms, -80ms}) {
      for (Machine& machine : shard.machines) {
        machine.disk.add_sync_delay(delay);
      }
      shard.scheduler.run_for(250ms);
    }
    leader.crash_node();
  };
  EXPECT_LE(measure_failover(crash_after_stall), 15ms);
}

TEST(FailoverTest, FailoverAfterStallsStaysWithinTheReserve) {
  const Fault crash_after_stalls = [](TestShard& shard, Machine& leader) {
    // The leader is stalled for a tenth of the time, which causes no handover.
    for (int count = 0; count < 20; ++count) {
      leader.process.pause();
      shard.scheduler.run_for(7ms);
      leader.process.resume();
      shard.scheduler.run_for(63ms);
    }
    EXPECT_EQ(shard.find_leader(), &leader);
    EXPECT_GT(shard.get_peer(leader).node->get_status().election_timeout, 12ms);
    leader.crash_node();
  };
  EXPECT_LE(measure_failover(crash_after_stalls), ReplicaOptions().get_local_failover_time());
}

TEST(FailoverTest, ElectionWaitsForOnlyOneSync) {
  EXPECT_LE(measure_failover(crash_leader, {.sync_delay = 2500us}), 14500us);
}

TEST(FailoverTest, HandoverReplacesAPausedSuccessor) {
  EXPECT_LE(measure_failover([](TestShard& shard, Machine& leader) {
              Machine& target = shard.get_peer(leader);
              target.process.pause();
              leader.node->get_replica().transfer_leadership(target.index);
              leader.process.request_poll();
            }),
            5ms);
}

TEST(FailoverTest, DeadLeaderAcrossSites) {
  EXPECT_LE(measure_failover(crash_leader, {.round_trip = 10ms, .jitter = 200us}), 50ms);
}

TEST(FailoverTest, ThreeReplicasElectInOneRound) {
  TestShardOptions options{.round_trip = 10ms, .jitter = 200us};
  for (options.seed = 1; options.seed <= 30; ++options.seed) {
    TestShard shard(options);
    shard.wait_until_stable();
    shard.scheduler.run_for(shard.random.draw_duration(300ms, 310ms));
    Machine& leader = shard.wait_until_stable();
    leader.crash_node();
    EXPECT_LE(shard.wait_for_failover(leader).count(),
              (ReplicaOptions().get_local_failover_time() + (2 * options.round_trip)).count());
  }
}

TEST(FailoverTest, LeaderThatCannotReceiveAcrossSites) {
  const Fault cut_input = [](TestShard& shard, Machine& leader) {
    shard.isolate_machine(leader, false, true);
  };
  // A dead leader's 45 ms, the last acknowledgement's 5 ms in transit, and 7 ms without another.
  EXPECT_LE(measure_failover(cut_input, {.round_trip = 10ms, .jitter = 200us}), 57ms);
}

TEST(FailoverTest, LateDuplicatesDoNotHideADeadLeader) {
  EXPECT_LE(measure_failover(crash_leader, {.replay_ratio = 0.3}), 15ms);
}

TEST(FailoverTest, LateDuplicatesDoNotHideALeaderThatCannotReceive) {
  const Fault drop_input = [](TestShard& shard, Machine& leader) {
    shard.should_drop = [&leader](const TestShard::SentMessage& message, const MessageBody&) {
      return message.to == leader.index;
    };
  };
  EXPECT_LE(measure_failover(drop_input, {.replay_ratio = 0.3}), 15ms);
}

TEST(FailoverTest, RestartOfTheOldLeaderDoesNotDelayTheElection) {
  const Fault restart_leader = [](TestShard& shard, Machine& leader) {
    leader.crash_node();
    shard.scheduler.schedule_after(shard.random.draw_duration(15ms, 50ms),
                                   [&leader] { leader.start_node(); });
  };
  EXPECT_LE(measure_failover(restart_leader, {.round_trip = 10ms, .jitter = 200us}), 50ms);
}

TEST(FailoverTest, RestartOfAFollowerDelaysCommitsOnlyWithFiveReplicas) {
  TestShardOptions options{.round_trip = 10ms, .jitter = 50us};
  for (options.seed = 1; options.seed <= 20; ++options.seed) {
    options.replica_count = options.seed % 2 == 0 ? 3 : 5;
    TestShard shard(options);
    shard.scheduler.run_for(shard.random.draw_duration(500ms, 600ms));
    Machine& follower = shard.get_peer(shard.wait_until_stable());
    follower.crash_node();
    follower.start_node();
    EXPECT_LE(shard.measure_commit_gap(300ms).count(), options.replica_count == 3 ? 2'000 : 13'000);
    EXPECT_EQ(follower.get_role(), "follower");
  }
}

TEST(FailoverTest, RepeatedCrashesDoNotRaiseTheTimeout) {
  TestShard shard({});
  for (int count = 0; count < 8; ++count) {
    shard.wait_until_stable();
    shard.scheduler.run_for(50ms);
    Machine& leader = shard.wait_until_stable();
    leader.crash_node();
    EXPECT_LE(shard.wait_for_failover(leader), 15ms) << "after " << count << " crashes";
    leader.start_node();
  }
}

TEST(FailoverTest, Handover) {
  EXPECT_LE(measure_failover([](TestShard&, Machine& leader) {
              leader.node->get_replica().transfer_leadership(std::nullopt);
              leader.process.request_poll();
            }),
            3ms);
}

TEST(FailoverTest, LeaderThatDefersSyncsCoversForAStalledFollowerDisk) {
  TestShard shard({.replica = {.leader_sync_interval = 100ms}});
  Machine& leader = shard.wait_until_stable();
  EXPECT_LE(shard.measure_commit_gap(50ms), 2ms);
  EXPECT_LT(leader.disk.get_image().entries.size() + 40, shard.checker.get_commit_count());
  shard.get_peer(leader).disk.add_sync_delay(500ms);
  EXPECT_LE(shard.measure_commit_gap(2s), 15ms);
}

TEST(FailoverTest, LeaderDefersNoSyncWhileItsFollowersStall) {
  TestShard shard({.replica = {.leader_sync_interval = 100ms}});
  Machine& follower = shard.get_peer(shard.wait_until_stable());
  pause_repeatedly(shard, follower, [] { return 100ms; }, [] { return 10ms; });
  shard.scheduler.run_for(50ms);
  EXPECT_LE(shard.measure_commit_gap(2s), 2ms);
}

class StabilityTest : public testing::Test {
 protected:
  StabilityTest() { shard_.scheduler.run_for(50ms); }

  TestShard shard_{{}};
  Machine& leader_ = shard_.wait_until_stable();
  Machine& follower_ = shard_.get_peer(leader_);
};

TEST_F(StabilityTest, HandoverGoesToTheRequestedReplica) {
  Machine& target = shard_.get_peer(leader_, 2);
  leader_.node->get_replica().transfer_leadership(target.index);
  shard_.wait_for_failover(leader_);
  EXPECT_EQ(shard_.find_leader(), &target);
  EXPECT_EQ(leader_.node->get_replica().get_leadership_loss_cause(), "transfer_requested");
}

TEST_F(StabilityTest, StoppingReplicaDoesNotGetTheLeadershipBack) {
  leader_.node->get_replica().begin_shutdown();
  shard_.wait_for_failover(leader_);
  Machine* const successor = shard_.find_leader();
  successor->node->get_replica().transfer_leadership(leader_.index);
  shard_.scheduler.run_for(100ms);
  EXPECT_EQ(shard_.find_leader(), successor);
  EXPECT_EQ(shard_.checker.get_leader_count(), 2);
}

TEST_F(StabilityTest, StalledLeaderDiskDelaysNoCommitAndCausesOneHandover) {
  leader_.disk.add_sync_delay(500ms);
  EXPECT_LE(shard_.measure_commit_gap(2s), 5ms);
  EXPECT_EQ(leader_.node->get_replica().get_leadership_loss_cause(), "disk_stalled");
  EXPECT_NE(shard_.find_leader(), &leader_);
  EXPECT_EQ(shard_.checker.get_leader_count(), 2);
}

TEST_F(StabilityTest, SlowDisksEverywhereNeitherMoveNorPreventLeadership) {
  for (Machine& machine : shard_.machines) {
    machine.disk.add_sync_delay(200ms);
  }
  shard_.scheduler.run_for(2s);
  EXPECT_EQ(shard_.checker.get_leader_count(), 1);
  leader_.crash_node();
  EXPECT_LE(shard_.wait_for_failover(leader_), 1500ms);
}

TEST_F(StabilityTest, ReturningFollowerDoesNotDisturbTheLeader) {
  follower_.process.pause();
  EXPECT_LE(shard_.measure_commit_gap(500ms), 2ms);
  follower_.process.resume();
  EXPECT_LE(shard_.measure_commit_gap(200ms), 2ms);
  shard_.cut_links = {{leader_.index, follower_.index}};
  EXPECT_LE(shard_.measure_commit_gap(500ms), 2ms);
  shard_.cut_links.clear();
  EXPECT_LE(shard_.measure_commit_gap(200ms), 2ms);
  follower_.crash_node();
  follower_.start_node();
  EXPECT_LE(shard_.measure_commit_gap(200ms), 2ms);
  EXPECT_EQ(follower_.get_role(), "follower");
  EXPECT_EQ(shard_.checker.get_leader_count(), 1);
}

TEST_F(StabilityTest, RestartAfterASilenceDoesNotEnterTheReservedTerm) {
  const Term term = follower_.disk.get_image().term;
  shard_.isolate_machine(follower_);
  shard_.scheduler.run_for(9ms);
  EXPECT_GT(follower_.disk.get_image().term, term);
  shard_.scheduler.run_for(30ms);
  follower_.crash_node();
  shard_.cut_links.clear();
  follower_.start_node();
  EXPECT_LE(shard_.measure_commit_gap(200ms), 2ms);
  EXPECT_EQ(follower_.disk.get_image().term, term);
}

TEST_F(StabilityTest, NewLeaderWithAStalledDiskPostponesItsHandover) {
  leader_.node->get_replica().transfer_leadership(follower_.index);
  shard_.wait_for_failover(leader_);
  follower_.disk.add_sync_delay(500ms);
  EXPECT_GE(shard_.wait_for_failover(follower_), 95ms);
}

TEST_F(StabilityTest, WakingLeaderDoesNotDisturbItsSuccessor) {
  leader_.process.pause();
  shard_.scheduler.run_for(2s);
  leader_.process.resume();
  EXPECT_LE(shard_.measure_commit_gap(500ms), 2ms);
  EXPECT_EQ(leader_.node->get_replica().get_leadership_loss_cause(), "higher_term");
  EXPECT_EQ(shard_.checker.get_leader_count(), 2);
}

TEST_F(StabilityTest, WholeSitePauseKeepsTheLeader) {
  for (int count = 0; count < 20; ++count) {
    for (Machine& machine : shard_.machines) {
      machine.process.pause();
      shard_.scheduler.schedule_after(shard_.random.draw_duration(1000ms, 1003ms),
                                      [&machine] { machine.process.resume(); });
    }
    shard_.scheduler.run_for(3s);
  }
  EXPECT_EQ(shard_.checker.get_leader_count(), 1);
}

TEST_F(StabilityTest, TimeoutRisesOnSaturatedCoresAndDecays) {
  bool is_saturated = true;
  for (Machine& machine : shard_.machines) {
    pause_repeatedly(
        shard_, machine, [] { return 3ms; },
        [&] { return is_saturated ? shard_.random.draw_exponential(15ms) : 0ms; });
  }
  shard_.scheduler.run_for(1s);
  const std::size_t leader_count = shard_.checker.get_leader_count();
  shard_.scheduler.run_for(30s);
  std::cout << "leaders: " << leader_count << " after 1 s, " << shard_.checker.get_leader_count()
            << " after 31 s\n";
  EXPECT_LE(shard_.checker.get_leader_count(), leader_count + 5);
  is_saturated = false;
  shard_.scheduler.run_for(30s);
  Machine& leader = shard_.wait_until_stable();
  leader.crash_node();
  EXPECT_LE(shard_.wait_for_failover(leader), 15ms);
}

TEST_F(StabilityTest, ShortStallsOfEveryReplicaRarelyChangeTheLeader) {
  stall_replicas(shard_, shard_.scheduler.get_time() + 200s);
  Duration max_timeout{};
  for (int count = 0; count < 2000; ++count) {
    shard_.scheduler.run_for(100ms);
    max_timeout = std::max(max_timeout, follower_.node->get_status().election_timeout);
  }
  std::cout << "leaders in 200 s: " << shard_.checker.get_leader_count() << '\n';
  EXPECT_LE(shard_.checker.get_leader_count(), 10);
  EXPECT_LE(max_timeout, ReplicaOptions().get_reserved_election_timeout() + 300us);
}

TEST_F(StabilityTest, LongStallsOfEveryReplicaRarelyChangeTheLeader) {
  for (Machine& machine : shard_.machines) {
    sim::schedule_stalls(shard_.scheduler, machine.process, {500ms, 2ms, 25ms}, 60s, machine.index);
  }
  shard_.scheduler.run_for(5s);
  const std::size_t leader_count = shard_.checker.get_leader_count();
  shard_.scheduler.run_for(55s);
  EXPECT_LE(shard_.checker.get_leader_count(), leader_count + 1);
}

TEST_F(StabilityTest, LeadershipSettlesOnTheReplicaThatDoesNotStall) {
  Machine& steady_replica = shard_.get_peer(leader_, 2);
  for (Machine* machine : {&leader_, &follower_}) {
    sim::schedule_stalls(shard_.scheduler, machine->process, {500ms, 15ms, 25ms}, 20s,
                         machine->index);
  }
  shard_.scheduler.run_for(20s);
  EXPECT_EQ(shard_.find_leader(), &steady_replica);
  EXPECT_LE(shard_.checker.get_leader_count(), 4);
}

TEST_F(StabilityTest, ContentionThatHitsTheLeaderHardestDoesNotRotateLeadership) {
  for (Machine& machine : shard_.machines) {
    pause_repeatedly(
        shard_, machine, [&] { return machine.node->is_serving() ? 3ms : 200ms; },
        [] { return 8ms; });
  }
  shard_.scheduler.run_for(20s);
  EXPECT_EQ(shard_.checker.get_leader_count(), 1);
}

TEST_F(StabilityTest, MessageRateIsMinimal) {
  std::size_t message_count = 0;
  shard_.should_drop = [&](const auto& /*message*/, const auto& /*body*/) {
    ++message_count;
    return false;
  };
  shard_.scheduler.run_for(1s);
  // For each entry and follower: the entry, a confirmation and a durability acknowledgement.
  EXPECT_LE(std::exchange(message_count, 0), 6200);
  shard_.options.load.proposal_interval = {};
  shard_.scheduler.run_for(1s);
  EXPECT_LE(message_count, 1350);
}

}  // namespace
}  // namespace firmdb::replication

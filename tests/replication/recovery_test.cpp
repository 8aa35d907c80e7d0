// Restarts from current, old and empty disks, and catch-up.
#include <gtest/gtest.h>

#include "tests/replication/test_shard.h"

namespace firmdb::replication {
namespace {

TEST(RecoveryTest, OldDiskAndLaggingReplicaDoNotProceedWithoutTheOnlyCurrentOne) {
  TestShard shard({});
  Machine& a = shard.wait_until_stable();
  Machine& b = shard.get_peer(a, 1);
  Machine& c = shard.get_peer(a, 2);
  const sim::DiskImage old_copy = b.disk.get_image();
  shard.isolate_machine(c);
  shard.wait_until([&] { return shard.checker.get_commit_count() >= 20; });

  a.crash_node();
  b.crash_node();
  b.disk.set_image(old_copy);
  b.start_node();
  shard.cut_links.clear();
  shard.scheduler.run_for(10s);
  EXPECT_EQ(shard.checker.get_leader_count(), 1);
  EXPECT_EQ(b.get_role(), "recovering");

  // B learns the extent of A's log, and A stops again before B has the entries.
  a.start_node();
  shard.should_drop = [&](const TestShard::SentMessage& message, const MessageBody& body) {
    return message.from == a.index && !std::holds_alternative<ProbeReply>(body);
  };
  shard.scheduler.run_for(10s);
  EXPECT_EQ(shard.checker.get_leader_count(), 1);

  shard.should_drop = nullptr;
  shard.wait_until_stable();
  EXPECT_GE(c.node->get_applied_count(), 20);
}

TEST(RecoveryTest, WholeShardRestartsWithAMinorityOfEmptyDisks) {
  for (const ReplicaIndex replica_count : {1, 3, 5}) {
    TestShard shard({.replica_count = replica_count, .replica = {.checkpoint_log_bytes = 5000}});
    Machine& leader = shard.wait_until_stable();
    shard.scheduler.run_for(200ms);
    for (Machine& machine : shard.machines) {
      machine.crash_node();
    }
    for (std::size_t offset = 0; offset < replica_count / 2U; ++offset) {
      shard.get_peer(leader, offset).disk.set_image({});
    }
    const WallTime start = shard.scheduler.get_time();
    for (Machine& machine : shard.machines) {
      machine.start_node();
    }
    EXPECT_GT(shard.wait_until_stable().node->get_applied_count(), 190);
    EXPECT_LE(shard.scheduler.get_time() - start, 100ms);
  }
}

TEST(RecoveryTest, WholeShardRestartsFromTheOnlyCurrentLogWithoutALeader) {
  for (const bool has_checkpoint : {false, true}) {
    TestShard shard({.replica = {.checkpoint_log_bytes = has_checkpoint ? 5000U : 5000000U}});
    Machine& current = shard.wait_until_stable();
    Machine& wiped = shard.get_peer(current, 1);
    shard.get_peer(current, 2).crash_node();
    shard.scheduler.run_for(200ms);
    current.crash_node();
    wiped.crash_node();
    wiped.disk.set_image({});
    shard.should_drop = [](const TestShard::SentMessage& /*message*/, const MessageBody& body) {
      return std::holds_alternative<VoteGrant>(body);
    };
    std::ranges::for_each(shard.machines, &Machine::start_node);
    shard.wait_until([&] { return wiped.get_role() != "recovering"; });
    EXPECT_EQ(shard.checker.get_leader_count(), 1);
    EXPECT_EQ(wiped.node->get_status().last_index, current.node->get_status().last_index);
    EXPECT_EQ(wiped.node->get_counter("checkpoints_received"), has_checkpoint ? 1 : 0);

    // The copies are complete, so the shard no longer needs their source.
    shard.scheduler.run_for(50ms);
    current.crash_node();
    shard.should_drop = nullptr;
    EXPECT_GT(shard.wait_until_stable().node->get_applied_count(), 190);
  }
}

TEST(RecoveryTest, AcknowledgementOfAWipedReplicaDoesNotCompleteALaterQuorum) {
  TestShard shard({.replica_count = 5,
                   .replica = {.min_election_timeout = 1s},
                   .load = {.proposal_interval = 0ms}});
  Machine& leader = shard.wait_until_stable();
  Machine& wiped = shard.get_peer(leader, 1);
  Machine& late = shard.get_peer(leader, 2);
  shard.scheduler.run_for(20ms);

  // An entry becomes durable on two of five replicas.
  shard.isolate_machine(leader, true, false);
  shard.cut_links.erase({leader.index, wiped.index});
  shard.options.load.proposal_interval = 1h;
  shard.scheduler.run_for(20ms);

  // One of them loses it, and recovers from the other three without the leader's knowledge.
  shard.cut_links.insert({{leader.index, wiped.index}, {wiped.index, leader.index}});
  wiped.crash_node();
  wiped.disk.set_image({});
  wiped.start_node();
  shard.wait_until([&] { return wiped.node->get_status().warnings.empty(); });

  shard.cut_links.erase({leader.index, late.index});
  shard.scheduler.run_for(500ms);
  ASSERT_EQ(late.node->get_status().last_index, leader.node->get_status().last_index);
  EXPECT_EQ(shard.checker.get_commit_count(), 0);

  shard.cut_links.clear();
  shard.wait_until([&] { return shard.checker.get_commit_count() == 1; });
}

TEST(RecoveryTest, OldDiskDoesNotCombineAnEarlyReplyWithThatOfARestartedLeader) {
  TestShard shard({.replica = {.min_election_timeout = 1s}, .load = {.proposal_interval = 0ms}});
  Machine& leader = shard.wait_until_stable();
  Machine& restored = shard.get_peer(leader, 1);
  Machine& late = shard.get_peer(leader, 2);
  shard.scheduler.run_for(20ms);

  // One follower acknowledges an entry, which the leader does not sync.
  const auto old_image = restored.disk.get_image();
  const auto synced_image = leader.disk.get_image();
  leader.disk.add_sync_delay(1s);
  shard.cut_links = {{leader.index, late.index}};
  shard.options.load.proposal_interval = 1h;
  shard.scheduler.run_for(5ms);

  // It loses the entry, and the other follower answers its probe before storing the entry.
  shard.cut_links.insert({{leader.index, restored.index}, {restored.index, leader.index}});
  restored.crash_node();
  restored.disk.set_image(old_image);
  restored.start_node();
  shard.scheduler.run_for(5ms);
  shard.isolate_machine(restored);
  shard.cut_links.erase({leader.index, late.index});
  shard.wait_until([&] { return shard.checker.get_commit_count() == 1; });

  // The leader's next process answers without the committed entry.
  leader.crash_node();
  leader.disk.set_image(synced_image);
  leader.start_node();
  shard.cut_links.clear();
  shard.isolate_machine(late);
  shard.scheduler.run_for(3s);
  EXPECT_EQ(restored.get_role(), "recovering");

  shard.cut_links.clear();
  shard.wait_until_stable();
  EXPECT_GE(restored.node->get_applied_count(), 1);
}

TEST(RecoveryTest, VoteOfAWipedReplicaDoesNotCompleteALaterQuorum) {
  TestShard shard({.replica_count = 5, .replica = {.min_election_timeout = 1s}});
  Machine& candidate = shard.machines[0];
  Machine& wiped = shard.machines[1];
  Machine& late = shard.machines[2];

  // After the pre-vote, the candidate reaches one replica at a time. No other replica campaigns.
  Machine* reachable = &wiped;
  shard.should_drop = [&](const TestShard::SentMessage& message, const MessageBody& body) {
    if (message.from != candidate.index) {
      return std::holds_alternative<VoteRequest>(body);
    }
    return candidate.node->get_replica().get_term() == Term{1} && message.to != reachable->index;
  };
  shard.wait_until([&] { return wiped.disk.get_image().term == Term{1}; });
  shard.scheduler.run_for(5ms);

  shard.cut_links = {{candidate.index, wiped.index}, {wiped.index, candidate.index}};
  wiped.crash_node();
  shard.scheduler.run_for(5ms);
  wiped.disk.set_image({});
  wiped.start_node();
  shard.wait_until([&] { return wiped.get_role() == "follower"; });
  ASSERT_EQ(wiped.node->get_replica().get_term(), Term{0}) << "it may vote in term 1 again";

  reachable = &late;
  shard.scheduler.run_for(50ms);
  ASSERT_EQ(late.disk.get_image().term, Term{1});
  EXPECT_EQ(shard.checker.get_leader_count(), 0);
}

TEST(RecoveryTest, FailedDiskAcknowledgesNothing) {
  TestShard shard({});
  Machine& leader = shard.wait_until_stable();
  shard.get_peer(leader, 1).crash_node();
  shard.get_peer(leader, 2).disk.inject_failure();
  shard.scheduler.run_for(1ms);
  const std::uint64_t commit_count = shard.checker.get_commit_count();
  shard.scheduler.run_for(1s);
  EXPECT_EQ(shard.checker.get_commit_count(), commit_count);
  EXPECT_EQ(shard.get_peer(leader, 2).get_role(), "failed");
  EXPECT_EQ(shard.find_leader(), nullptr);
}

TEST(RecoveryTest, CatchUpProceedsAtTheSpeedOfAFollowerWithAFullWriteQueue) {
  TestShard shard({.replica = {.max_pending_log_bytes = 2000}});
  Machine& follower = shard.get_peer(shard.wait_until_stable());
  follower.crash_node();
  shard.scheduler.run_for(5s);
  follower.start_node();
  shard.scheduler.run_for(100ms);
  EXPECT_GE(follower.node->get_applied_count() + 5, shard.checker.get_commit_count());
}

TEST(RecoveryTest, EmptyReplicaCatchesUpUnderFullLoadWithoutDelayingCommits) {
  for (const Duration round_trip : {200us, 15000us}) {
    // 60 MB/s of log and a 20 MB state, with the default limits.
    TestShard shard({.round_trip = round_trip,
                     .load = {.proposal_interval = 1ms,
                              .entry_bytes = 60000,
                              .snapshot_chunk_count = 300,
                              .snapshot_chunk_bytes = 65536}});
    Machine& follower = shard.get_peer(shard.wait_until_stable());
    follower.crash_node();
    follower.disk.set_image({});
    shard.scheduler.run_for(1500ms);
    follower.start_node();
    EXPECT_LE(shard.measure_commit_gap(100ms), 2ms + 2 * round_trip);
    EXPECT_LE(shard.measure_commit_gap(4s), 2ms);
    EXPECT_GE(follower.node->get_counter("checkpoints_received"), 1);
    EXPECT_GE(follower.node->get_applied_count() + 20, shard.checker.get_commit_count());
  }
}

}  // namespace
}  // namespace firmdb::replication

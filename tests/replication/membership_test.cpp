// Membership changes of a shard in simulated time.
#include <gmock/gmock.h>

#include "tests/replication/test_shard.h"

namespace firmdb::replication {
namespace {

using testing::HasSubstr;
using testing::Optional;

class MembershipTest : public testing::Test {
 protected:
  MembershipTest() { shard_.wait_until_stable(); }

  static ReplicaSet to_set(const Machine& machine) { return make_replica_set({machine.index}); }
  Machine& get_leader() { return shard_.wait_until_stable(); }
  Machine& get_follower(std::size_t offset = 1) {
    return shard_.machines[(get_leader().index + offset) % 3];
  }
  Configuration get_configuration() {
    return shard_.find_leader()->node->get_replica().get_configuration();
  }

  /// Lists the added machines without starting them.
  std::optional<std::string> request_change(const MembershipChange& change) {
    shard_.set_listed_replicas(shard_.listed_replicas | change.added);
    std::optional reason = shard_.find_leader()->node->get_replica().change_members(change);
    shard_.scheduler.run_for(50ms);
    return reason;
  }

  static void restart_on_disk(Machine& machine, const sim::DiskImage& image) {
    machine.crash_node();
    machine.disk.set_image(image);
    machine.start_node();
  }

  void expect_commits() { EXPECT_LT(shard_.measure_commit_gap(100ms), 50ms); }

  TestShard shard_{
      {.spare_count = 2, .replica = {.max_cached_log_bytes = 2000, .checkpoint_log_bytes = 5000}}};
  const ReplicaSet fourth_ = make_replica_set({3});
  const ReplicaSet fourth_and_fifth_ = make_replica_set({3, 4});
};

TEST_F(MembershipTest, GrowsToFiveAndShrinksToThreeWithoutPausingCommits) {
  shard_.scheduler.run_for(300ms);
  shard_.set_listed_replicas(make_replica_range(5));
  shard_.machines[3].start_node();
  shard_.machines[4].start_node();
  Replica& leader = get_leader().node->get_replica();
  for (const MembershipChange change :
       {MembershipChange{.added = fourth_and_fifth_}, {.removed = fourth_and_fifth_}}) {
    ASSERT_FALSE(leader.change_members(change));
    EXPECT_LE(shard_.measure_commit_gap(500ms), 2ms);
    EXPECT_TRUE(get_leader().has_completed(change));
  }
  EXPECT_GT(shard_.machines[3].node->get_counter("checkpoints_received"), 0);
  EXPECT_EQ(shard_.machines[3].get_role(), "nonmember");
  EXPECT_EQ(shard_.checker.get_leader_count(), 1);
}

TEST_F(MembershipTest, FiveVotersSurviveTheLossOfTwoOfTheFirstThree) {
  shard_.change_members({.added = fourth_and_fifth_});
  shard_.machines[0].crash_node();
  shard_.machines[1].crash_node();
  expect_commits();
}

TEST_F(MembershipTest, RemovedLeaderHandsOverAndNeverCampaigns) {
  Machine& leader = get_leader();
  shard_.change_members({fourth_, to_set(leader)});
  EXPECT_EQ(leader.node->get_replica().get_leadership_loss_cause(), "removed");
  restart_on_disk(leader, sim::DiskImage(leader.disk.get_image()));
  EXPECT_LE(shard_.measure_commit_gap(1s), 2ms);
  EXPECT_EQ(leader.get_role(), "nonmember");
  EXPECT_EQ(leader.node->get_counter("pre_votes"), 0);
}

TEST_F(MembershipTest, ReplicaThatMissedItsRemovalStopsCampaigning) {
  Machine& removed = get_follower();
  shard_.isolate_machine(removed);
  shard_.change_members({fourth_, to_set(removed)});
  shard_.cut_links.clear();
  shard_.scheduler.run_for(200ms);
  const std::uint64_t pre_vote_count = removed.node->get_counter("pre_votes");
  EXPECT_LE(shard_.measure_commit_gap(1s), 2ms);
  EXPECT_EQ(removed.get_role(), "nonmember");
  EXPECT_EQ(removed.node->get_counter("pre_votes"), pre_vote_count);
}

TEST_F(MembershipTest, FailsOverAsFastAfterAMove) {
  shard_.change_members({fourth_, to_set(get_follower())});
  shard_.scheduler.run_for(300ms);
  Machine& leader = get_leader();
  leader.crash_node();
  EXPECT_LE(shard_.wait_for_failover(leader), 11500us);
}

TEST_F(MembershipTest, LearnerCountsTowardNoQuorum) {
  // The change waits for the fifth replica, which never starts.
  ASSERT_FALSE(request_change({.added = fourth_and_fifth_}));
  shard_.machines[3].start_node();
  shard_.wait_until([&] { return shard_.machines[3].get_role() == "learner"; });
  shard_.scheduler.run_for(50ms);
  EXPECT_EQ(get_leader().node->get_status().awaited_replicas, make_replica_set({4}));
  for (Machine* const follower : {&get_follower(1), &get_follower(2)}) {
    follower->crash_node();
  }
  EXPECT_GT(shard_.measure_commit_gap(200ms), 195ms);
  EXPECT_EQ(shard_.machines[3].node->get_counter("pre_votes"), 0);
}

TEST_F(MembershipTest, SuccessorFinishesTheChange) {
  const MembershipChange change{fourth_, to_set(get_leader())};
  ASSERT_FALSE(request_change(change));
  get_leader().crash_node();
  shard_.machines[3].start_node();
  shard_.wait_until([&] {
    return shard_.find_leader() != nullptr && shard_.find_leader()->has_completed(change);
  });
  expect_commits();
}

TEST_F(MembershipTest, RemovingALearnerCancelsItsMove) {
  ASSERT_FALSE(request_change({fourth_, to_set(get_follower())}));
  EXPECT_THAT(request_change({.added = make_replica_set({4})}), Optional(HasSubstr("in progress")));
  EXPECT_FALSE(request_change({.removed = fourth_}));
  EXPECT_EQ(get_configuration(), make_stable_configuration(make_replica_range(3)));
}

TEST_F(MembershipTest, EitherOfTwoVotersRestartsAfterADeadOneIsRemoved) {
  Machine& dead = get_follower();
  dead.crash_node();
  shard_.change_members({.removed = to_set(dead)});
  EXPECT_THAT(get_leader().node->get_status().warnings, testing::Contains(HasSubstr("two voters")));
  restart_on_disk(get_leader(), {});
  shard_.wait_until_stable();
  expect_commits();
}

TEST_F(MembershipTest, RefusesUnsafeChanges) {
  Replica& leader = get_leader().node->get_replica();
  EXPECT_THAT(leader.change_members({.added = fourth_}), Optional(HasSubstr("lacks replica 3")));
  EXPECT_THAT(request_change({fourth_and_fifth_, make_replica_set({0, 1})}),
              Optional(HasSubstr("would be 1 of 3")));
  EXPECT_THAT(request_change({.removed = make_replica_set({0, 1})}), Optional(HasSubstr("not 1")));
  const ReplicaSet running = to_set(get_follower(1));
  get_follower(2).crash_node();
  shard_.scheduler.run_for(100ms);
  EXPECT_THAT(request_change({.removed = running}), Optional(HasSubstr("no majority")));
  EXPECT_EQ(get_configuration(), make_stable_configuration(make_replica_range(3)));

  TestShard sole({.replica_count = 1, .spare_count = 2});
  EXPECT_THAT([&] { sole.change_members({.added = make_replica_set({1, 2})}); },
              testing::ThrowsMessage<std::logic_error>(HasSubstr("sole replica")));
}

TEST_F(MembershipTest, ChangeIsIncompleteUntilEveryRetainedVoterHasIt) {
  Machine& follower = get_follower();
  shard_.set_listed_replicas(make_replica_range(5));
  shard_.machines[3].start_node();
  shard_.machines[4].start_node();
  shard_.scheduler.run_for(50ms);
  follower.crash_node();
  ASSERT_FALSE(request_change({.added = fourth_and_fifth_}));
  expect_commits();
  EXPECT_EQ(get_configuration().phase, ChangePhase::kRetiring);
  EXPECT_EQ(shard_.find_leader()->node->get_status().awaited_replicas, to_set(follower));
  shard_.change_members({.removed = to_set(follower)});
  EXPECT_EQ(get_configuration().new_voters.size(), 4);
}

TEST_F(MembershipTest, DisksFromBeforeAMoveFormNoSecondShard) {
  std::array<sim::DiskImage, 3> old_images;
  for (const ReplicaIndex index : {0, 1, 2}) {
    old_images[index] = shard_.machines[index].disk.get_image();
  }
  shard_.change_members({fourth_, make_replica_set({0})});
  shard_.change_members({make_replica_set({4}), make_replica_set({1})});
  for (const ReplicaIndex index : {3, 4}) {
    shard_.isolate_machine(shard_.machines[index]);
  }
  for (const ReplicaIndex index : {0, 1, 2}) {
    restart_on_disk(shard_.machines[index], old_images[index]);
  }
  shard_.scheduler.run_for(500ms);
  EXPECT_EQ(shard_.machines[2].get_role(), "recovering");
  EXPECT_THAT(shard_.machines[2].node->get_status().warnings,
              testing::Contains(HasSubstr("no reply from replicas 3, 4")));
  shard_.cut_links.clear();
  shard_.wait_until_stable();
  expect_commits();
  EXPECT_EQ(shard_.machines[0].get_role(), "nonmember");
}

TEST_F(MembershipTest, EmptyDisksTakeNoVotersFromAnEditedClusterFile) {
  shard_.set_listed_replicas(make_replica_range(5));
  shard_.isolate_machine(shard_.machines[1]);
  shard_.isolate_machine(shard_.machines[2]);
  for (const ReplicaIndex index : {0, 3, 4}) {
    restart_on_disk(shard_.machines[index], {});
  }
  shard_.scheduler.run_for(500ms);
  EXPECT_EQ(shard_.machines[0].get_role(), "recovering");
  shard_.cut_links.clear();
  shard_.wait_until_stable();
  EXPECT_EQ(shard_.machines[0].node->get_replica().get_configuration(),
            make_stable_configuration(make_replica_range(3)));
}

TEST_F(MembershipTest, ShardRestartsAlthoughOnlyALearnerHasTheLastEntries) {
  ASSERT_FALSE(request_change({.added = fourth_and_fifth_}));
  shard_.machines[3].start_node();
  shard_.wait_until([&] { return shard_.machines[3].get_role() == "learner"; });
  shard_.scheduler.run_for(50ms);
  for (const ReplicaIndex index : {0, 1, 2}) {
    shard_.machines[index].disk.stall_syncs(1s);
  }
  shard_.scheduler.run_for(20ms);
  for (Machine& machine : shard_.machines) {
    const sim::DiskImage image = machine.disk.get_image();
    restart_on_disk(machine, image);
    machine.disk.stall_syncs({});
  }
  shard_.wait_until_stable();
  expect_commits();
}

TEST_F(MembershipTest, OneClockOfAnEvenNumberDoesNotMoveSiteTime) {
  for (const MembershipChange change :
       {MembershipChange{.added = fourth_}, {.removed = make_replica_set({2, 3})}}) {
    shard_.change_members(change);
    shard_.scheduler.run_for(300ms);
    for (const Duration step : {Duration(1h), Duration(-2h), Duration(1h)}) {
      shard_.machines[0].process.step_wall_clock(step);
      shard_.scheduler.run_for(500ms);
      for (const ReplicaIndex index : get_configuration().new_voters) {
        Machine& machine = shard_.machines[index];
        EXPECT_LE(abs(machine.node->get_replica().get_site_time(machine.process.read_clocks()) -
                      shard_.scheduler.get_time()),
                  1ms);
      }
    }
  }
}

}  // namespace
}  // namespace firmdb::replication

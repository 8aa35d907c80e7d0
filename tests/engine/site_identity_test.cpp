// Replicas and sites that start on another cluster's disks, on older copies or with an old
// topology.
#include "tests/engine/site_copy_fixture.h"

namespace firmdb::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

class SiteIdentityTest : public SiteCopyTest {
 public:
  using SiteCopyTest::SiteCopyTest;

  void restart_site(SiteId site) {
    faults.cut_power(cluster.list_replicas(site), 10ms);
    run_for(2s);
  }

  void expect_role(SiteId site, const testing::Matcher<std::string>& matcher) {
    for (Node* node : cluster.list_replicas(site)) {
      EXPECT_THAT(node->get_shard().get_status().role, matcher);
    }
  }

  /// Returns the older and the current files of site 3. Site 2 knows no entry that only the latter
  /// have, and site 3 is stopped.
  std::pair<SiteCopy, SiteCopy> commit_without_site_2() {
    faults.isolate_sites({2}, Direction::kBoth, 1s);
    run_for(300ms);
    SiteCopy old_copy = copy_site(3);
    EXPECT_THAT(run_sql(0, "CALL shed_pair(0, 10)"), is_committed());
    run_for(100ms);
    faults.cut_power(cluster.list_replicas(3), 1s);
    run_for(900ms);
    return {std::move(old_copy), copy_site(3)};
  }
};

template <ReplicaIndex ReplicaCount>
class ForeignDiskTest : public SiteIdentityTest {
 public:
  ForeignDiskTest()
      : SiteIdentityTest([](ClusterOptions& options) { options.replica_count = ReplicaCount; }) {}

  /// Creates the cluster anew, and returns a disk of the old site 0 that has a higher term.
  DiskImage rebuild_cluster() {
    for (int count = 0; count < 10; ++count) {
      faults.transfer_leadership(get_leader(0));
      run_for(200ms);
    }
    DiskImage image = cluster.list_replicas(0).front()->get_disk().get_image();
    for (Node& node : cluster.get_nodes()) {
      faults.replace_disk(node, {}, 10ms);
    }
    run_for(2s);
    clients[0] = &connect_client(0, "admin");
    define("CREATE TABLE marker (site integer PRIMARY KEY) WITH (site_column = site)");
    EXPECT_THAT(run_sql(0, "INSERT INTO marker VALUES (0)"), is_committed());
    return image;
  }

  void expect_new_cluster() {
    run_for(2s);
    EXPECT_EQ(query_rows(0, "SELECT site FROM marker WHERE site = 0").size(), 1);
    const protocol::StatusReply status = cluster.list_replicas(0).front()->get_shard().get_status();
    EXPECT_EQ(status.role, "recovering");
    EXPECT_THAT(status.warnings, Contains(HasSubstr("another incarnation")));
  }
};

using ThreeReplicaForeignDiskTest = ForeignDiskTest<3>;
using FiveReplicaForeignDiskTest = ForeignDiskTest<5>;

TEST_F(ThreeReplicaForeignDiskTest, MajorityKeepsItsDataInARestartOfTheSite) {
  const DiskImage image = rebuild_cluster();
  faults.cut_power(cluster.list_replicas(0), 10ms);
  faults.replace_disk(*cluster.list_replicas(0).front(), image, 10ms);
  expect_new_cluster();
  restart_site(0);
  expect_new_cluster();
}

TEST_F(FiveReplicaForeignDiskTest, EmptyReplicaDoesNotCopyTheForeignLog) {
  const DiskImage image = rebuild_cluster();
  faults.cut_power(cluster.list_replicas(0), 10ms);
  faults.replace_disk(*cluster.list_replicas(0).front(), image, 10ms);
  faults.replace_disk(*cluster.list_replicas(0).back(), {}, 10ms);
  expect_new_cluster();
  EXPECT_THAT(cluster.list_replicas(0).back()->get_shard().get_status().role,
              testing::AnyOf("follower", "leader"));
}

TEST_F(SiteIdentityTest, SiteOnOlderCopiesDoesNotServeBeforeItsNeighborsAnswer) {
  const SiteCopy copy = copy_site(3);
  ASSERT_THAT(run_sql(0, "CALL shed_pair(0, 10)"), is_committed());
  faults.cut_links(3, {0, 1, 2}, Direction::kBoth, 350ms);
  restore_site(copy);
  run_for(150ms);
  // The successor of a leader that has not served must wait too.
  for (Node* node : cluster.list_replicas(3)) {
    EXPECT_THAT(run_sql(3, "CALL shed(3, 2, 1)", {50ms}), Not(is_committed()));
    faults.transfer_leadership(*node);
  }
  run_for(3s);
  expect_role(3, "rolled_back");
}

TEST_F(SiteIdentityTest, RestartedSiteServesInIsolation) {
  faults.cut_links(3, {0, 1, 2}, Direction::kBoth, 5s);
  restart_site(3);
  EXPECT_THAT(run_sql(3, "CALL shed(3, 2, 1)"), is_committed());
}

TEST_F(SiteIdentityTest, CurrentFilesStartAlthoughASiteKnewNoLostEntry) {
  const auto [old_copy, current_copy] = commit_without_site_2();
  faults.cut_links(3, {0, 1}, Direction::kBoth, 300ms);
  restore_site(old_copy);
  run_for(3s);
  expect_role(3, "rolled_back");
  restore_site(current_copy);
  run_for(3s);
  EXPECT_THAT(run_sql(2, "CALL shed(3, 0, 10)"), is_committed());
  EXPECT_EQ(get_load(3, 0), 80);
}

TEST_F(SiteIdentityTest, OperatorClearsTheRollbackThatAMisledSiteReported) {
  const auto [old_copy, current_copy] = commit_without_site_2();
  faults.cut_links(3, {0, 1}, Direction::kBoth, 2s);
  restore_site(old_copy);
  run_for(4s);
  restore_site(current_copy);
  run_for(3s);
  expect_role(3, "rolled_back");

  for (Node* node : cluster.list_replicas(3)) {
    node->get_options().should_clear_rollback = true;
  }
  restart_site(3);
  expect_role(3, "rolled_back");
  faults.cut_power(cluster.list_replicas(2), 1h);
  restart_site(3);
  EXPECT_THAT(run_sql(0, "CALL shed_pair(0, 10)"), is_committed());
  EXPECT_EQ(get_load(3, 0), 80);
}

TEST_F(SiteIdentityTest, OptionOfAnEarlierStartDoesNotClearALaterRollback) {
  const SiteCopy copy = copy_site(3);
  ASSERT_THAT(run_sql(0, "CALL shed_pair(0, 10)"), is_committed());
  faults.cut_links(3, {0, 1, 2}, Direction::kBoth, 5s);
  for (Node* node : cluster.list_replicas(3)) {
    node->get_options().should_clear_rollback = true;
  }
  restore_site(copy);
  run_for(2s);
  Node& leader = get_leader(3);
  leader.get_options().should_clear_rollback = false;
  run_for(6s);
  expect_role(3, "rolled_back");
  faults.cut_links(3, {0, 1, 2}, Direction::kBoth, 1h);
  const std::uint64_t leadership_count = get_counter("leaderships");
  faults.cut_power({&leader}, 500ms);
  run_for(2s);
  EXPECT_EQ(get_counter("leaderships"), leadership_count);
  expect_role(3, "rolled_back");
}

TEST_F(SiteIdentityTest, LossOfAMajorityIsDetectedAfterTheLogHasRegainedItsLength) {
  // With empty disks instead, the site would wait for its neighbors.
  const SiteCopy copy = copy_site(3);
  const std::vector<Node*> replicas = cluster.list_replicas(3);
  Node* const survivor = replicas[replicas[0] == &get_leader(3) ? 1 : 0];
  faults.isolate_node(*survivor, Direction::kBoth, true, 500ms);
  ASSERT_THAT(run_sql(0, "CALL shed_pair(0, 10)"), is_committed());
  run_for(100ms);
  faults.cut_links(3, {0, 1, 2}, Direction::kBoth, 6s);
  for (Node* node : replicas) {
    if (node != survivor) {
      faults.replace_disk(*node, copy[node->get_id().replica].second, 10ms);
    }
  }
  run_for(3s);
  for (int count = 0; count < 100; ++count) {
    ASSERT_THAT(run_sql(3, "CALL shed(3, 2, -1)"), is_committed());
  }
  run_until(faults.get_repair_time() + 3s);
  expect_role(3, "rolled_back");
}

/// The peers of a resumed leader recover within its election timeout.
class ResumedLeaderTest : public SiteIdentityTest {
 public:
  ResumedLeaderTest()
      : SiteIdentityTest(
            [](ClusterOptions& options) { options.replication.min_election_timeout = 200ms; }) {}
};

TEST_F(ResumedLeaderTest, LossOfAMajorityIsDetectedIfTheSurvivorIsAPausedLeader) {
  // With empty disks instead, the site would wait for its neighbors.
  const SiteCopy copy = copy_site(3);
  Node& survivor = get_leader(3);
  faults.pause_nodes({&survivor}, 2s);
  faults.isolate_node(survivor, Direction::kBoth, true, 1900ms);
  run_for(1s);
  ASSERT_THAT(run_sql(0, "CALL shed_pair(0, 10)"), is_committed());
  run_for(100ms);
  // This client would stop the site before its neighbors can.
  clients[3]->get_process().pause();
  faults.cut_links(3, {0, 1, 2}, Direction::kBoth, 6s);
  for (Node* node : cluster.list_replicas(3)) {
    if (node != &survivor) {
      faults.replace_disk(*node, copy[node->get_id().replica].second, 10ms);
    }
  }
  run_for(3s);
  clients[3] = &connect_client(3, "admin");
  for (int count = 0; count < 100; ++count) {
    ASSERT_THAT(run_sql(3, "CALL shed(3, 2, -1)"), is_committed());
  }
  run_until(faults.get_repair_time() + 3s);
  expect_role(3, "rolled_back");
}

TEST_F(SiteIdentityTest, FailoverAfterARestartDoesNotWaitForTheNeighborsAgain) {
  faults.cut_links(3, {0, 1, 2}, Direction::kBoth, 1h);
  restart_site(3);
  faults.kill_nodes({&get_leader(3)}, 1h);
  run_for(200ms);
  EXPECT_NE(cluster.find_leader(3), nullptr);
}

/// In a ring of ten sites, site 4 has no contact with site 9.
class OutdatedTopologyTest : public SiteIdentityTest {
 public:
  OutdatedTopologyTest()
      : SiteIdentityTest([](ClusterOptions& options) {
          options.site_count = 10;
          options.neighbor_count = 2;
          options.links.step_round_trip = 1ms;
        }) {}

  void expect_no_update_without_site_9(SiteId home) {
    ASSERT_THAT(run_sql(9, "INSERT INTO feeder VALUES (9, 7, 1)"), is_committed());
    faults.cut_power(cluster.list_replicas(9), 1h);
    Topology& topology = cluster.get_world().topology;
    const Topology complete = topology;
    for (Node* node : cluster.list_replicas(home)) {
      node->crash();
    }
    topology.pop_back();
    std::erase(topology[get_first_shard(home)].neighbors, ShardId{9});
    for (Node* node : cluster.list_replicas(home)) {
      node->start();
    }
    topology = complete;
    run_for(3s);
    EXPECT_THAT(run_sql(home, "UPDATE feeder SET load_kw = 5"), Not(is_committed()));
    EXPECT_THAT(run_sql(home, "SELECT * FROM feeder WHERE site = 9"), Not(is_committed()));
    EXPECT_THAT(run_sql(home, "CALL shed(1, 0, 1)"), is_committed());
    EXPECT_THAT(get_leader(home).get_shard().get_status().warnings,
                Contains(HasSubstr("the cluster file has 9 sites, but the cluster has 10")));
  }
};

TEST_F(OutdatedTopologyTest, SiteThatHasLoggedTheOmittedOne) { expect_no_update_without_site_9(0); }

TEST_F(OutdatedTopologyTest, SiteThatHasNeverHeardTheOmittedOne) {
  expect_no_update_without_site_9(4);
}

}  // namespace
}  // namespace firmdb::sim

// Sites in which most replicas start on empty disks or on copies that their stores recognize.
#include "tests/engine/client_fixture.h"

namespace firmdb::sim {
namespace {

using testing::Contains;
using testing::Each;
using testing::HasSubstr;
using testing::Not;

using Images = std::vector<DiskImage>;

class UnverifiedFilesTest : public ClientProtocolTest {
 public:
  using ClientProtocolTest::ClientProtocolTest;

  Images get_images(SiteId site) {
    Images images;
    for (Node* node : cluster.list_replicas(site)) {
      images.push_back(node->get_disk().get_image());
    }
    return images;
  }

  /// As a file store opens a copy of a directory.
  Images copy_files(SiteId site) {
    Images images = get_images(site);
    for (DiskImage& image : images) {
      image.file_state.status = replication::FileStatus::kUnverified;
    }
    return images;
  }

  void start_site(SiteId site, const Images& images) {
    for (Node* node : cluster.list_replicas(site)) {
      faults.replace_disk(*node, images[node->get_id().replica], 10ms);
    }
    run_for(2s);
  }

  std::vector<std::string> list_roles(SiteId site) {
    std::vector<std::string> roles;
    for (Node* node : cluster.list_replicas(site)) {
      roles.push_back(node->get_shard().get_status().role);
    }
    return roles;
  }

  std::vector<std::string> list_warnings(SiteId site) {
    std::vector<std::string> warnings;
    for (Node* node : cluster.list_replicas(site)) {
      std::ranges::copy(node->get_shard().get_status().warnings, std::back_inserter(warnings));
    }
    return warnings;
  }
};

TEST_F(UnverifiedFilesTest, IsolatedSiteDoesNotServeOlderCopiesAlsoAfterARestart) {
  const Images copies = copy_files(3);
  ASSERT_THAT(run_sql(0, "CALL shed_pair(0, 10)"), is_committed());
  faults.cut_links(3, {0, 1}, Direction::kBoth, 6s);
  faults.cut_links(3, {2}, Direction::kBoth, 1h);
  start_site(3, copies);
  EXPECT_EQ(cluster.find_leader(3), nullptr);
  EXPECT_THAT(list_warnings(3), Contains(HasSubstr("confirm that no commit is missing")));
  start_site(3, get_images(3));
  EXPECT_EQ(cluster.find_leader(3), nullptr);
  run_for(4s);
  EXPECT_THAT(list_roles(3), Each("rolled_back"));
}

TEST_F(UnverifiedFilesTest, CurrentCopiesServeOnceTheNeighborsAnswerAndThenInIsolation) {
  faults.cut_links(3, {2}, Direction::kBoth, 3s);
  start_site(3, copy_files(3));
  EXPECT_EQ(cluster.find_leader(3), nullptr);
  run_for(3s);
  EXPECT_THAT(run_sql(3, "CALL shed(3, 2, 1)"), is_committed());
  faults.cut_links(3, {0, 1, 2}, Direction::kBoth, 1h);
  start_site(3, get_images(3));
  EXPECT_THAT(run_sql(3, "CALL shed(3, 2, 1)"), is_committed());
}

TEST_F(UnverifiedFilesTest, NeighborsWithoutAnIncarnationConfirmNothing) {
  faults.cut_links(3, {0, 1, 2}, Direction::kBoth, 1h);
  start_site(3, copy_files(3));
  const site::Envelope request{.message =
                                   site::Heartbeat{.kind = site::HeartbeatKind::kEchoRequest}};
  for (Node* node : cluster.list_replicas(3)) {
    for (SiteId site = 0; site < 3; ++site) {
      node->get_shard().on_message(to_peer_id({site, 0}), encode_bytes(request),
                                   node->get_process().read_clocks());
    }
  }
  run_for(1s);
  EXPECT_EQ(cluster.find_leader(3), nullptr);
}

TEST_F(UnverifiedFilesTest, OperatorAcceptsCopiesWithoutALostNeighbor) {
  faults.cut_power(cluster.list_replicas(2), 1h);
  for (Node* node : cluster.list_replicas(3)) {
    node->get_options().accepts_unverified_files = true;
  }
  start_site(3, copy_files(3));
  EXPECT_THAT(run_sql(3, "CALL shed(3, 2, 1)"), is_committed());
}

TEST_F(UnverifiedFilesTest, MinorityOfCopiesNeitherWaitsNorRenumbers) {
  const ChangeFollower& follower = follow_changes(*clients[0]);
  faults.cut_links(0, {1, 2, 3}, Direction::kBoth, 1h);
  for (std::size_t replica = 0; replica < 3; ++replica) {
    Images images = get_images(0);
    images[replica] = copy_files(0)[replica];
    start_site(0, images);
    EXPECT_NE(cluster.find_leader(0), nullptr);
  }
  EXPECT_EQ(follower.error, std::nullopt);
}

TEST_F(UnverifiedFilesTest, ReplicaThatRemainsFromAnErasedClusterServesNothing) {
  for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
    for (Node* node : cluster.list_replicas(site)) {
      const bool is_kept = node->get_id() == NodeId{3, 1};
      faults.replace_disk(*node, is_kept ? node->get_disk().get_image() : DiskImage(), 10ms);
    }
  }
  run_for(3s);
  EXPECT_NE(cluster.find_leader(0), nullptr);
  EXPECT_EQ(cluster.find_leader(3), nullptr);
}

TEST_F(UnverifiedFilesTest, ReturnToCopiesInvalidatesStoredNumbersAndKeepsCursors) {
  const ChangeFollower& follower = follow_changes(*clients[0], {.cursor = "bay"});
  query_rows(0, "CALL shed(0, 0, 1)");
  query_rows(0, "CALL shed(0, 0, 1)");
  run_for(200ms);
  ASSERT_EQ(update_cursor(*clients[0], "bay", follower.sequences.at(0)), Reason::kNone);
  std::vector<Images> copies;
  copies.reserve(cluster.get_site_count());
  for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
    copies.push_back(copy_files(site));
  }
  query_rows(0, "CALL shed(0, 0, 1)");
  run_for(200ms);
  const std::uint64_t stored_sequence = follower.sequences.at(2) + 1;
  for (Node& node : cluster.get_nodes()) {
    faults.replace_disk(node, copies[node.get_id().site][node.get_id().replica], 10ms);
  }
  run_for(3s);
  clients[0] = &connect_client(0, "admin");
  query_rows(0, "CALL shed(0, 1, 1)");
  query_rows(0, "CALL shed(0, 1, 1)");
  run_for(200ms);
  EXPECT_EQ(follow_changes(*clients[0], {.start_sequence = stored_sequence}).error,
            Reason::kInvalidRequest);
  const ChangeFollower& successor = follow_changes(*clients[0], {.cursor = "bay"});
  EXPECT_EQ(successor.sequences.size(), 3);
  EXPECT_EQ(successor.missed_count, 0);
}

TEST_F(UnverifiedFilesTest, RolledBackReplicasKeepOffTheCurrentFilesThatReturnOneByOne) {
  const Images copies = copy_files(3);
  ASSERT_THAT(run_sql(0, "CALL shed_pair(0, 10)"), is_committed());
  faults.cut_power(cluster.list_replicas(3), 10ms);
  const Images current_images = get_images(3);
  start_site(3, copies);
  // Each start raises the term of the copies.
  start_site(3, get_images(3));
  start_site(3, get_images(3));
  ASSERT_THAT(list_roles(3), Each("rolled_back"));

  Images images = get_images(3);
  images[0] = current_images[0];
  start_site(3, images);
  EXPECT_THAT(list_warnings(3), Contains(HasSubstr("separated their histories")));
  for (const std::size_t replica : {1, 2}) {
    faults.replace_disk(*cluster.list_replicas(3)[replica], current_images[replica], 10ms);
    run_for(2s);
  }
  ASSERT_THAT(list_roles(3), Each(Not("rolled_back")));
  EXPECT_EQ(get_load(3, 0), 90);
}

TEST_F(UnverifiedFilesTest, DiskOfTheAbandonedHistoryDoesNotOverwriteTheCopies) {
  std::vector<Images> copies;
  copies.reserve(cluster.get_site_count());
  for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
    copies.push_back(copy_files(site));
  }
  query_rows(0, "CALL shed(0, 0, 50)");
  for (int count = 0; count < 10; ++count) {
    faults.transfer_leadership(get_leader(0));
    run_for(200ms);
  }
  const DiskImage abandoned_image = get_images(0)[1];
  for (Node& node : cluster.get_nodes()) {
    faults.replace_disk(node, copies[node.get_id().site][node.get_id().replica], 10ms);
  }
  run_for(3s);
  clients[0] = &connect_client(0, "admin");
  query_rows(0, "CALL shed(0, 0, 10)");
  ASSERT_THAT(list_roles(0), Each(Not("recovering")));

  Images images = get_images(0);
  images[1] = abandoned_image;
  start_site(0, images);
  EXPECT_EQ(get_load(0, 0), 90);
  EXPECT_THAT(list_warnings(0), Contains(HasSubstr("separated their histories")));
  faults.replace_disk(*cluster.list_replicas(0)[1], {}, 10ms);
  run_for(2s);
  EXPECT_THAT(list_roles(0), Each(Not("recovering")));
}

TEST_F(UnverifiedFilesTest, DisksFromBeforeAMoveDoNotOutvoteTheCurrentOne) {
  Images images = get_images(3);
  start_site(3, copy_files(3));
  ASSERT_THAT(run_sql(3, "CALL shed(3, 0, 10)"), is_committed());
  run_for(100ms);
  images[0] = get_images(3)[0];
  start_site(3, images);
  EXPECT_THAT(list_roles(3), Each("recovering"));
  EXPECT_THAT(list_warnings(3), Contains(HasSubstr("this one has later commits")));
  // After a trial start on copies, the same disks would have the later commits.
  EXPECT_THAT(list_warnings(3), Each(Not(HasSubstr("erase"))));
  for (const std::size_t replica : {1, 2}) {
    faults.replace_disk(*cluster.list_replicas(3)[replica], {}, 10ms);
  }
  run_for(2s);
  EXPECT_EQ(get_load(3, 0), 90);
}

TEST_F(UnverifiedFilesTest, AbandonedDiskOfAHigherGenerationDoesNotStopTheMajority) {
  const Images copies = copy_files(3);
  // No other site learns of the abandoned history.
  faults.cut_links(3, {0, 1, 2}, Direction::kBoth, 5s);
  for (Node* node : cluster.list_replicas(3)) {
    node->get_options().accepts_unverified_files = true;
  }
  start_site(3, copies);
  start_site(3, copy_files(3));
  const DiskImage abandoned_image = get_images(3)[1];
  start_site(3, copies);
  ASSERT_THAT(run_sql(3, "CALL shed(3, 0, 10)"), is_committed());
  Images images = get_images(3);
  images[1] = abandoned_image;
  start_site(3, images);
  EXPECT_THAT(list_warnings(3), Each(Not(HasSubstr("later commits"))));
  EXPECT_EQ(list_roles(3)[1], "recovering");
  EXPECT_EQ(get_load(3, 0), 90);
}

TEST_F(UnverifiedFilesTest, ClientThatHasSeenLaterCommitsStopsAnIsolatedSiteOnSnapshots) {
  const Images snapshots = get_images(3);
  ASSERT_THAT(run_sql(3, "CALL shed(3, 0, 10)"), is_committed());
  run_for(200ms);
  faults.cut_links(3, {0, 1, 2}, Direction::kBoth, 1h);
  start_site(3, snapshots);
  EXPECT_THAT(list_roles(3), Each("rolled_back"));
  EXPECT_THAT(list_warnings(3), Contains(HasSubstr("that a client has seen")));

  for (Node* node : cluster.list_replicas(3)) {
    node->get_options().should_clear_rollback = true;
  }
  start_site(3, get_images(3));
  EXPECT_EQ(get_load(3, 0), kInitialLoad);
}

TEST_F(UnverifiedFilesTest, WarningsNameBothRemediesIfAReplicaHasMissedTheRollback) {
  const Images snapshots = get_images(3);
  ASSERT_THAT(run_sql(0, "CALL shed_pair(0, 10)"), is_committed());
  start_site(3, snapshots);
  ASSERT_THAT(list_roles(3), Each("rolled_back"));
  Images images = get_images(3);
  images[2] = snapshots[2];
  start_site(3, images);
  for (Node* node : cluster.list_replicas(3)) {
    EXPECT_THAT(node->get_shard().get_status().warnings, Contains(HasSubstr("--clear-rollback")));
  }
}

TEST_F(UnverifiedFilesTest, ClientDoesNotStopAnIsolatedSiteOnItsCurrentFiles) {
  ASSERT_THAT(run_sql(3, "CALL shed(3, 0, 10)"), is_committed());
  run_for(200ms);
  faults.cut_links(3, {0, 1, 2}, Direction::kBoth, 1h);
  start_site(3, get_images(3));
  EXPECT_EQ(get_load(3, 0), 90);
}

/// The parameter says whether the stores recognize the files as copies.
class IdleClientTest : public UnverifiedFilesTest, public testing::WithParamInterface<bool> {
 public:
  /// Site 3 still hears the clients of other sites.
  void isolate_site() {
    cluster.get_world().links.add_fault({[](const Host& sender, const Host& receiver) {
      return sender.node && receiver.node && (sender.location == 3) != (receiver.location == 3);
    }});
  }

  void publish_sample() {
    publish_rows(*clients[0], "flow", {{std::int64_t{3}, 1, 1.0, cluster.get_time()}});
    run_for(200ms);
  }

  /// All sites restart from before a sample. Site 3 is cut off for `cut_duration`.
  void return_to_older_files(Duration cut_duration) {
    std::vector<Images> images;
    images.reserve(4);
    for (SiteId site = 0; site < 4; ++site) {
      images.push_back(GetParam() ? copy_files(site) : get_images(site));
    }
    publish_sample();
    run_for(3s);
    faults.cut_links(3, {0, 1, 2}, Direction::kBoth, cut_duration);
    for (SiteId site = 0; site < 4; ++site) {
      for (Node* node : cluster.list_replicas(site)) {
        faults.replace_disk(*node, images[site][node->get_id().replica], 10ms);
      }
    }
    run_for(3s);
  }

  void expect_isolated_restart_serves() {
    ASSERT_THAT(run_sql(3, "CALL shed(3, 0, 10)"), is_committed());
    isolate_site();
    start_site(3, get_images(3));
    publish_sample();
    EXPECT_THAT(list_roles(3), Each(Not("rolled_back")));
    EXPECT_THAT(run_sql(3, "CALL shed(3, 0, 10)"), is_committed());
  }
};

TEST_P(IdleClientTest, DoesNotStopASiteThatANeighborHasConfirmedSince) {
  return_to_older_files({});
  expect_isolated_restart_serves();
}

TEST_P(IdleClientTest, DoesNotStopASiteThatHasHeardItsNeighborsOnlyAfterItsStart) {
  // This client would stop the site while it is cut off.
  clients[3]->get_process().pause();
  return_to_older_files(1500ms);
  clients[3] = &connect_client(3, "admin");
  run_for(200ms);
  expect_isolated_restart_serves();
}

TEST_P(IdleClientTest, StopsASiteOnSnapshotsFromAfterAConfirmedStart) {
  start_site(3, GetParam() ? copy_files(3) : get_images(3));
  const Images snapshots = get_images(3);
  publish_sample();
  run_for(3s);
  isolate_site();
  clients[3]->get_process().pause();
  start_site(3, snapshots);
  ASSERT_THAT(list_roles(3), Contains("leader"));
  publish_sample();
  EXPECT_THAT(list_roles(3), Each("rolled_back"));
}

INSTANTIATE_TEST_SUITE_P(CopiesAndSnapshots, IdleClientTest, testing::Bool());

/// The parameter is the number of branch changes that the first replica stores before the crash.
class CrashAtBranchTest : public UnverifiedFilesTest, public testing::WithParamInterface<int> {};

TEST_P(CrashAtBranchTest, EveryReplicaRecovers) {
  const Images copies = copy_files(3);
  // The site stores a branch while it waits for its neighbors, and another when it serves.
  faults.cut_links(3, {0, 1, 2}, Direction::kBoth, 300ms);
  for (Node* node : cluster.list_replicas(3)) {
    faults.replace_disk(*node, copies[node->get_id().replica], 10ms);
  }
  std::set branches{copies[0].file_state.branch};
  for (const WallTime end = cluster.get_time() + 2s; std::ssize(branches) <= GetParam();) {
    ASSERT_LT(cluster.get_time(), end);
    run_for(20us);
    for (Node* node : cluster.list_replicas(3)) {
      branches.insert(node->get_disk().get_image().file_state.branch);
    }
  }
  start_site(3, get_images(3));
  EXPECT_THAT(list_roles(3), testing::UnorderedElementsAre("leader", "follower", "follower"));
  EXPECT_THAT(run_sql(0, "CALL shed_pair(0, 10)"), is_committed());
}

INSTANTIATE_TEST_SUITE_P(Changes, CrashAtBranchTest, testing::Values(1, 2));

TEST_F(UnverifiedFilesTest, WaitingSiteKeepsOffTheCurrentFilesThatReturnOneByOne) {
  const Images copies = copy_files(3);
  ASSERT_THAT(run_sql(0, "CALL shed_pair(0, 10)"), is_committed());
  faults.cut_power(cluster.list_replicas(3), 10ms);
  const Images current_images = get_images(3);
  faults.cut_links(3, {0, 1, 2}, Direction::kBoth, 10s);
  start_site(3, copies);
  start_site(3, get_images(3));
  for (Node* node : cluster.list_replicas(3)) {
    faults.replace_disk(*node, current_images[node->get_id().replica], 10ms);
    run_for(2s);
  }
  run_for(2s);
  EXPECT_EQ(get_load(3, 0), 90);
}

TEST_F(UnverifiedFilesTest, CopiesThatHaveNotStoredTheirBranchKeepOffTheCurrentFiles) {
  const Images copies = copy_files(3);
  ASSERT_THAT(run_sql(0, "CALL shed_pair(0, 10)"), is_committed());
  faults.cut_power(cluster.list_replicas(3), 10ms);
  const Images current_images = get_images(3);
  faults.cut_links(3, {0, 1, 2}, Direction::kBoth, 10s);
  start_site(3, copies);
  start_site(3, get_images(3));
  // The replicas stop while their writes of the file state are queued.
  Images images = get_images(3);
  for (DiskImage& image : images) {
    image.file_state = copies[0].file_state;
  }
  images[0] = current_images[0];
  start_site(3, images);
  for (const std::size_t replica : {1, 2}) {
    faults.replace_disk(*cluster.list_replicas(3)[replica], current_images[replica], 10ms);
    run_for(2s);
  }
  run_for(2s);
  EXPECT_THAT(list_roles(3), testing::UnorderedElementsAre("leader", "follower", "follower"));
  EXPECT_EQ(get_load(3, 0), 90);
}

TEST_F(UnverifiedFilesTest, DiskOfAFailedStartDoesNotOverwriteTheCurrentFiles) {
  const Images snapshots = get_images(3);
  ASSERT_THAT(run_sql(0, "CALL shed_pair(0, 10)"), is_committed());
  faults.cut_power(cluster.list_replicas(3), 10ms);
  const Images current_images = get_images(3);
  start_site(3, snapshots);
  for (int count = 0; count < 5; ++count) {
    start_site(3, get_images(3));
  }
  const DiskImage failed_image = get_images(3)[1];
  start_site(3, current_images);
  ASSERT_THAT(run_sql(0, "CALL shed_pair(0, 10)"), is_committed());
  Images images = get_images(3);
  images[1] = failed_image;
  start_site(3, images);
  EXPECT_EQ(get_load(3, 0), 80);
}

TEST_F(UnverifiedFilesTest, SurvivorThatHearsOnlyOneEmptyPeerWaitsForTheNeighbors) {
  const std::vector<Node*> replicas = cluster.list_replicas(3);
  Node* const survivor = replicas[replicas[0] == &get_leader(3) ? 1 : 0];
  faults.isolate_node(*survivor, Direction::kBoth, true, 300ms);
  ASSERT_THAT(run_sql(0, "CALL shed_pair(0, 10)"), is_committed());
  faults.cut_links(3, {0, 1, 2}, Direction::kBoth, 4s);
  const std::set<std::optional<NodeId>> cut_nodes{survivor->get_id(), replicas[2]->get_id()};
  cluster.get_world().links.add_fault({[cut_nodes](const Host& sender, const Host& receiver) {
    return cut_nodes.contains(sender.node) && cut_nodes.contains(receiver.node);
  }});
  for (Node* node : replicas) {
    if (node != survivor) {
      faults.replace_disk(*node, {}, 400ms);
    }
  }
  run_for(3s);
  EXPECT_EQ(cluster.find_leader(3), nullptr);
  run_for(3s);
  EXPECT_EQ(survivor->get_shard().get_status().role, "rolled_back");
}

/// A leader without a quorum appends entries for three election timeouts.
class DeposedSurvivorTest : public UnverifiedFilesTest {
 public:
  DeposedSurvivorTest()
      : UnverifiedFilesTest(
            [](ClusterOptions& options) { options.replication.min_election_timeout = 200ms; }) {}
};

TEST_F(DeposedSurvivorTest, ItsEntriesDoNotHideTheLossOfALaterCommit) {
  Node& survivor = get_leader(3);
  std::vector<Node*> followers = cluster.list_replicas(3);
  std::erase(followers, &survivor);
  faults.isolate_node(survivor, Direction::kBoth, false, 4s);
  faults.pause_nodes(followers, 2s);
  for (int id = 10; id < 110; ++id) {
    submit_sql(3, fmt::format("INSERT INTO feeder VALUES (3, {}, 1)", id), {1500ms});
    run_for(3ms);
  }
  run_for(3s);
  ASSERT_THAT(run_sql(0, "CALL shed_pair(0, 10)", {2s}), is_committed());
  for (Node* node : followers) {
    faults.replace_disk(*node, {}, 10ms);
  }
  run_for(5s);
  EXPECT_THAT(list_roles(3), Each("rolled_back"));
}

class DistantSiteTest : public UnverifiedFilesTest {
 public:
  DistantSiteTest()
      : UnverifiedFilesTest([](ClusterOptions& options) {
          options.site_count = 10;
          options.replica_count = 1;
          options.neighbor_count = 2;
          options.links.step_round_trip = 1ms;
        }) {}
};

TEST_F(DistantSiteTest, AcceptsASiteThatHasRestartedManyTimesSinceTheirContact) {
  ASSERT_THAT(run_sql(2, "INSERT INTO feeder VALUES (2, 9, 1), (7, 9, 1)", {1s}), is_committed());
  for (int count = 0; count < 3; ++count) {
    run_for(500ms);
    query_rows(2, "UPDATE feeder SET load_kw = load_kw + 1 WHERE site = 2");
    query_rows(7, "UPDATE feeder SET load_kw = load_kw + 1 WHERE site = 7");
  }
  run_for(70s);
  for (int count = 0; count < 6; ++count) {
    start_site(2, get_images(2));
  }
  EXPECT_THAT(run_sql(2, "INSERT INTO feeder VALUES (2, 8, 1), (7, 8, 1)", {1s}), is_committed());
}

using RestoredCursorTest = ClientProtocolTest;

TEST_F(RestoredCursorTest, StartsWithAGapUntilThatIsAcknowledged) {
  ASSERT_FALSE(clients[0]->run_request<std::optional<Error>>(&client::ClientCore::mark_restored,
                                                             SiteId{0}, Timestamp{}));
  const ChangeFollower& first = follow_changes(*clients[0], {.cursor = "bay"});
  query_rows(0, "CALL shed(0, 0, 1)");
  run_for(200ms);
  EXPECT_EQ(first.missed_count, 1);
  ASSERT_EQ(first.sequences.size(), 1);
  faults.cut_power(cluster.list_replicas(0), 10ms);
  run_for(2s);
  EXPECT_EQ(follow_changes(*clients[0], {.cursor = "bay"}).missed_count, 1);

  EXPECT_EQ(update_cursor(*clients[0], "bay", first.sequences[0] - 1), Reason::kNone);
  const ChangeFollower& last = follow_changes(*clients[0], {.cursor = "bay"});
  EXPECT_EQ(last.missed_count, 0);
  EXPECT_EQ(last.sequences, first.sequences);
}

}  // namespace
}  // namespace firmdb::sim

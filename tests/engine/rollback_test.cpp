// Whole sites that start from older copies of their files, or that remain from an erased cluster.
#include "tests/engine/site_copy_fixture.h"

namespace firmdb::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class RollbackTest : public SiteCopyTest {
 public:
  using SiteCopyTest::SiteCopyTest;

  void restart_site(SiteId site, int restart_count) {
    for (int count = 0; count < restart_count; ++count) {
      faults.cut_power(cluster.list_replicas(site), 10ms);
      run_for(500ms);
    }
  }

  void erase_nodes(const std::function<bool(NodeId)>& is_erased) {
    for (Node& node : cluster.get_nodes()) {
      if (is_erased(node.get_id())) {
        faults.replace_disk(node, {}, 10ms);
      }
    }
  }

  protocol::StatusReply get_status(SiteId site) {
    return get_leader(site).get_shard().get_status();
  }

  void expect_only_site_3_stopped() {
    run_until(std::max(faults.get_repair_time(), cluster.get_time()) + 3s);
    for (Node* node : cluster.list_replicas(3)) {
      const protocol::StatusReply status = node->get_shard().get_status();
      EXPECT_EQ(status.role, "rolled_back");
      EXPECT_THAT(status.warnings, Contains(HasSubstr("started from older copies")));
    }
    EXPECT_THAT(run_sql(3, "SELECT load_kw FROM feeder WHERE site = 3"), Not(is_committed()));
    EXPECT_THAT(run_sql(0, "CALL shed_pair(1, 1)"), Not(is_committed()));
    EXPECT_THAT(run_sql(0, "CALL shed(1, 0, 1)"), is_committed());
    EXPECT_EQ(get_load(0, 0), 90);
  }

  /// Returns a copy of site 3 that lacks a commit at sites 0 and 3.
  SiteCopy copy_before_commit() {
    SiteCopy copy = copy_site(3);
    EXPECT_THAT(run_sql(0, "CALL shed_pair(0, 10)"), is_committed());
    return copy;
  }
};

class SingleReplicaRollbackTest : public RollbackTest {
 public:
  SingleReplicaRollbackTest()
      : RollbackTest([](ClusterOptions& options) { options.replica_count = 1; }) {}
};

TEST_F(RollbackTest, CopyOfTheSameTermStopsTheSite) {
  restore_site(copy_before_commit());
  expect_only_site_3_stopped();
}

TEST_F(SingleReplicaRollbackTest, CopyOfAnEarlierTermStopsTheSite) {
  const SiteCopy copy = copy_before_commit();
  restart_site(3, 3);
  restore_site(copy);
  expect_only_site_3_stopped();
}

TEST_F(RollbackTest, SiteStopsAlthoughItsTermAndLogHaveOvertakenTheLostOnes) {
  // A client that has heard of the lost entries would expose the copy before the peers do.
  clients[3]->get_process().stop();
  restore_site(copy_before_commit());
  faults.isolate_sites({3}, Direction::kBoth, 5s);
  restart_site(3, 6);
  clients[3] = &connect_client(3, "admin");
  for (int count = 0; count < 100; ++count) {
    ASSERT_THAT(run_sql(3, "CALL shed(3, 2, -1)"), is_committed());
  }
  expect_only_site_3_stopped();
}

TEST_F(RollbackTest, PeersDetectItAfterARestartOfTheWholeCluster) {
  restore_site(copy_before_commit());
  for (SiteId site = 0; site < 3; ++site) {
    faults.cut_power(cluster.list_replicas(site), 10ms);
  }
  expect_only_site_3_stopped();
}

TEST_F(RollbackTest, SiteStaysStoppedAfterARestartWithoutItsPeers) {
  restore_site(copy_before_commit());
  run_for(3s);
  faults.isolate_sites({3}, Direction::kBoth, 5s);
  restart_site(3, 1);
  EXPECT_EQ(cluster.find_leader(3), nullptr);
}

TEST_F(RollbackTest, SiteRejoinsOnItsCurrentFiles) {
  const SiteCopy old_copy = copy_before_commit();
  faults.cut_power(cluster.list_replicas(3), 10ms);
  const SiteCopy current_copy = copy_site(3);
  restore_site(old_copy);
  run_for(3s);
  restore_site(current_copy);
  run_for(3s);
  EXPECT_THAT(run_sql(0, "CALL shed_pair(0, 10)"), is_committed());
  EXPECT_EQ(get_load(3, 0), 80);
}

// The new watermark of site 3 closes the lost block, which would abort it at site 0.
TEST_F(RollbackTest, HomeThatHearsNoPeerCannotCloseItsLostBlock) {
  const SiteCopy copy = copy_site(3);
  const Submission submission = submit_sql(3, "CALL shed(2, 0, 10)", {2s});
  run_until_sent<site::BallotMessage>(3);
  faults.cut_links(2, {0, 1, 3}, Direction::kBoth, 200ms);
  ASSERT_THAT(wait_for_answer(submission), is_committed());
  restore_site(copy);
  run_for(5s);
  EXPECT_EQ(get_load(2, 0), 90);
}

TEST_F(RollbackTest, ManyRestartsInIsolationAreNoRollback) {
  faults.isolate_sites({3}, Direction::kBoth, 4s);
  restart_site(3, 7);
  run_for(3s);
  EXPECT_THAT(run_sql(0, "CALL shed_pair(0, 10)"), is_committed());
}

TEST_F(RollbackTest, CopiesOfAStoppedClusterAreConsistent) {
  std::vector<SiteCopy> copies;
  for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
    faults.cut_power(cluster.list_replicas(site), 10ms);
    copies.push_back(copy_site(site));
  }
  run_for(3s);
  ASSERT_THAT(run_sql(0, "CALL shed_pair(0, 10)"), is_committed());
  for (const SiteCopy& copy : copies) {
    restore_site(copy);
  }
  run_for(3s);
  for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
    EXPECT_THAT(get_status(site).unreachable_sites, IsEmpty());
  }
}

/// In a ring of ten sites, sites 2 and 7 have no contact until a transaction needs it.
class RemainingSiteTest : public RollbackTest {
 public:
  RemainingSiteTest()
      : RollbackTest([](ClusterOptions& options) {
          options.site_count = 10;
          options.neighbor_count = 2;
          options.links.step_round_trip = 1ms;
        }) {}

  void expect_site_7_ignored() {
    run_for(3s);
    ClientProcess& client = connect_client(7, "admin");
    EXPECT_THAT(wait_for_answer(submit_sql(client, "INSERT INTO feeder VALUES (2, 9, 1)")),
                Not(is_committed()));
    EXPECT_THAT(get_status(2).warnings, Contains(HasSubstr("site 7 is ignored")));
    EXPECT_EQ(get_status(2).catalog_version, 0);
  }
};

TEST_F(RemainingSiteTest, NewSiteIgnoresAnOldOneWithoutEarlierContact) {
  erase_nodes([](NodeId node) { return node.site != 7; });
  expect_site_7_ignored();
}

// Site 3 has heard of the old site 7 only as the home of a block.
TEST_F(RemainingSiteTest, WitnessIgnoresTheSuccessorOfAHomeThatItNeverHeard) {
  const auto deliver = [&](SiteId sender, site::Envelope envelope) {
    envelope.term = state::Term{100};
    Node& witness = get_leader(3);
    witness.get_shard().on_message(to_peer_id({sender, 0}), encode_bytes(envelope),
                                   witness.get_process().read_clocks());
    run_for(100ms);
  };
  deliver(8, {.sender_incarnation = 80,
              .other_incarnations = {{ShardId{7}, 70}},
              .message = site::Inquire{}});
  deliver(7, {.sender_incarnation = 71, .message = site::Inquire{}});
  EXPECT_THAT(get_status(3).warnings, Contains(HasSubstr("site 7 is ignored")));
}

TEST_F(RemainingSiteTest, RemainingReplicaKeepsItsSiteOutOfTheNewCluster) {
  // Otherwise the site would not even serve.
  for (Node* node : cluster.list_replicas(7)) {
    node->get_options().accepts_unverified_files = true;
  }
  // The option ends once the site serves, so this replica restarts together with the others.
  faults.cut_power({&cluster.get_node({7, 1})}, 10ms);
  erase_nodes([](NodeId node) { return node != NodeId{7, 1}; });
  expect_site_7_ignored();
}

}  // namespace
}  // namespace firmdb::sim

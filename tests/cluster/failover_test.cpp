#include "net/link_emulation.h"
#include "tests/cluster/transfer_fixture.h"

namespace firmdb::test_support {
namespace {

using FailoverTest = TransferFixture;

TEST_F(FailoverTest, CommitsAfterEachLeaderIsKilled) {
  start_loaded_cluster(make_test_config(3, 3));
  for (SiteId site = 0; site < 3; ++site) {
    get_processes().kill_node(wait_for_leader(site));
    wait_for_commits();
  }
  verify_transfers();
}

TEST_F(FailoverTest, CommitsWhileEachLeaderIsPausedAndAfterItResumes) {
  start_loaded_cluster(make_test_config(3, 3));
  for (SiteId site = 0; site < 3; ++site) {
    const NodeId leader = wait_for_leader(site);
    get_processes().pause_node(leader);
    wait_for_commits();
    get_processes().resume_node(leader);
    wait_until_caught_up(leader);
  }
  wait_for_commits();
  verify_transfers();
}

TEST_F(FailoverTest, FiveReplicasSurviveTwoLeaderKills) {
  start_loaded_cluster(make_test_config(1, 5));
  for (int kill_count = 0; kill_count < 2; ++kill_count) {
    get_processes().kill_node(wait_for_leader(0));
    wait_for_commits();
  }
  verify_transfers();
}

TEST_F(FailoverTest, KillingEveryNodeLosesNoAcknowledgedCommit) {
  config::ClusterConfig config = make_test_config(3, 3);
  config.replication.checkpoint_log_bytes = 32'768;
  start_loaded_cluster(config);
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    get_processes().kill_nodes(config.list_nodes());
    get_cluster().start_nodes();
    wait_for_commits();
  }
  verify_transfers();
}

TEST_F(FailoverTest, NearestSitesPlacementKeepsTheRowsOfALostSite) {
  const config::ClusterConfig config = make_test_config(4, 3, config::Placement::kNearestSites);
  start_loaded_cluster(config);
  std::vector<NodeId> lost_nodes = config.list_nodes();
  std::erase_if(lost_nodes, [&](NodeId node) { return config.get_replica(node).location != 1; });
  ASSERT_EQ(lost_nodes.size(), 4U);
  get_processes().kill_nodes(lost_nodes);
  wait_for_commits();
  verify_transfers();
}

TEST_F(FailoverTest, PausedSiteLeavesNoIntentAtOtherSites) {
  start_loaded_cluster(make_test_config(3, 1));
  get_processes().pause_node({2, 0});
  stop_loads();
  // An exact read waits for every undecided intent on these rows.
  commit_statement("SELECT balance FROM account WHERE site IN (0, 1) FOR UPDATE");
  get_processes().resume_node({2, 0});
  verify_transfers();
}

TEST_F(FailoverTest, IsolatedSiteCommitsItsLocalTransfers) {
  config::ClusterConfig config = make_test_config(3, 1);
  config.network = {.rtt_ms = {{0, 2, 4}, {2, 0, 2}, {4, 2, 0}}, .loss_ratio = 0.01};
  start_loaded_cluster(config);
  const auto emulation =
      net::LinkEmulation::open_file(get_cluster().get_config().get_emulation_file());
  for (const bool is_partitioned : {true, false}) {
    for (SiteId site = 0; site < 2; ++site) {
      emulation->set_partitioned(site, 2, is_partitioned);
      emulation->set_partitioned(2, site, is_partitioned);
    }
    wait_for_commits(2);
  }
  verify_transfers();
}

}  // namespace
}  // namespace firmdb::test_support

#include <fmt/format.h>

#include <thread>

#include "tests/cluster/transfer_fixture.h"

namespace firmdb::test_support {
namespace {

using MaintenanceTest = TransferFixture;

TEST_F(MaintenanceTest, RollingRestartKeepsCommitting) {
  start_loaded_cluster(make_test_config(3, 3));
  for (const NodeId node : get_cluster().get_config().list_nodes()) {
    EXPECT_TRUE(get_processes().stop_nodes({node}));
    wait_for_commits(node.site);
    get_processes().start_node(node);
    wait_until_caught_up(node);
  }
  verify_transfers();
}

TEST_F(MaintenanceTest, SigtermHandsOverWithoutAnElectionTimeout) {
  config::ClusterConfig config = make_test_config(1, 3);
  config.replication.min_election_timeout = std::chrono::seconds(5);
  config.replication.max_election_timeout = std::chrono::seconds(6);
  config.engine.reserved_failover_count = 0;
  start_loaded_cluster(config);
  EXPECT_TRUE(get_processes().stop_nodes({wait_for_leader(0)}));
  EXPECT_TRUE(wait_until([&] { return get_cluster().find_leader(0).has_value(); },
                         std::chrono::seconds(3)));
  verify_transfers();
}

TEST_F(MaintenanceTest, TransferWaitsForAStalledTarget) {
  start_cluster(make_test_config(1, 3));
  const NodeId target{0, static_cast<ReplicaIndex>((wait_for_leader(0).replica + 1) % 3)};
  get_processes().pause_node(target);
  const std::jthread resumer([&] {
    std::this_thread::sleep_for(std::chrono::seconds(2));
    get_processes().resume_node(target);
  });
  const CommandResult result = run_cluster_command(
      {"transfer-leadership", "--site=0", fmt::format("--to={}", target.replica)});
  EXPECT_EQ(result.exit_code, 0) << result.output;
}

TEST_F(MaintenanceTest, ReplacesEveryReplicaAtANewAddress) {
  start_loaded_cluster(make_test_config(2, 3));
  for (ReplicaIndex replica = 0; replica < 3; ++replica) {
    const NodeId node{1, replica};
    get_processes().kill_node(node);
    get_cluster().wipe_node(node);
    config::ClusterConfig config = get_cluster().get_config();
    config.get_replica({1, replica}).address.port = 0;
    get_cluster().update_config(config);
    get_processes().start_node(node);
    get_cluster().wait_until_ready(kTestTimeout);
    wait_for_commits();
  }
  verify_transfers();
}

TEST_F(MaintenanceTest, AddsASite) {
  start_loaded_cluster(make_test_config(2, 3));
  config::ClusterConfig config = get_cluster().get_config();
  config.sites.push_back(make_test_config(3, 3).sites[2]);
  get_cluster().update_config(config);
  get_cluster().start_nodes();
  get_cluster().wait_until_ready(kTestTimeout);
  for (const NodeId node : make_test_config(2, 3).list_nodes()) {
    ASSERT_TRUE(wait_for_log_text(node, R"("site_count":3)"));
  }
  wait_for_commits();

  stop_loads();
  close_clients();
  create_accounts(2);
  ASSERT_TRUE(wait_until([&] {
    return BlockingClient(get_client(2)).execute_sql("SELECT id FROM account").decision.status ==
           Status::kCommitted;
  }));
  start_loads();
  verify_transfers();
}

TEST_F(MaintenanceTest, IgnoresAnInvalidClusterFile) {
  start_loaded_cluster(make_test_config(1, 1));
  const std::filesystem::path& file = get_cluster().get_cluster_file();
  const std::string valid_text = read_file(file);
  write_file(file, "nmae = 'x'\n" + valid_text);
  ASSERT_TRUE(wait_for_log_text({0, 0}, "cluster.toml:1: unknown key nmae; did you mean name?"));
  wait_for_commits();
  write_file(file, valid_text);
  EXPECT_TRUE(wait_for_log_text({0, 0}, "config_reloaded"));
  verify_transfers();
}

TEST_F(MaintenanceTest, TransfersTheLeadershipOfOneShard) {
  config::ClusterConfig config = make_test_config(1, 3);
  config.sites[0].shards.push_back(config.sites[0].shards[0]);
  start_cluster(std::move(config));
  for (const std::string target : {"1", "2"}) {
    EXPECT_TRUE(wait_until([&] {
      return run_cluster_command({"transfer-leadership", "--site=0", "--shard=1", "--to", target})
                 .output == fmt::format("Node 0-1.{} leads site 0-1.\n", target);
    }));
    EXPECT_TRUE(wait_for_log_text(*config::parse_node("0-1." + target), "leadership_gained"));
  }
}

TEST_F(MaintenanceTest, TransfersLeadershipToEachReplica) {
  start_loaded_cluster(make_test_config(1, 3));
  for (const std::string target : {"0", "1", "2"}) {
    EXPECT_TRUE(wait_until([&] {
      return run_cluster_command({"transfer-leadership", "--site", "0", "--to", target}).output ==
             fmt::format("Node 0.{} leads site 0.\n", target);
    }));
    EXPECT_TRUE(wait_for_log_text(*config::parse_node("0." + target), "leadership_gained"));
    wait_for_commits();
  }
  verify_transfers();
}

}  // namespace
}  // namespace firmdb::test_support

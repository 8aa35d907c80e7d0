// `firmdb replica` on real processes.
#include <gmock/gmock.h>

#include "launcher/child_process.h"
#include "tests/cluster/transfer_fixture.h"

namespace firmdb::test_support {
namespace {

using testing::HasSubstr;

class ReplicaCommandTest : public TransferFixture {
 protected:
  /// Appends a replica to site 0 in the cluster file, and starts it.
  void start_new_replica() {
    config::ClusterConfig config = get_cluster().get_config();
    config.sites[0].shards[0].emplace_back();
    get_cluster().update_config(config);
    get_cluster().start_nodes();
    get_cluster().wait_until_ready(kTestTimeout);
  }

  void unlist_replica(ReplicaIndex replica) {
    get_processes().kill_node({0, replica});
    config::ClusterConfig config = get_cluster().get_config();
    config.get_replica({0, replica}).is_removed = true;
    get_cluster().update_config(config);
  }

  /// Returns the output.
  std::string run_replica_command(std::vector<std::string> arguments, int expected_exit_code = 0) {
    arguments.insert(arguments.begin(), "replica");
    const CommandResult result = run_cluster_command(std::move(arguments));
    EXPECT_EQ(result.exit_code, expected_exit_code) << result.output;
    return result.output;
  }
};

TEST_F(ReplicaCommandTest, ReplacesEveryFirstReplicaUnderLoad) {
  start_loaded_cluster(make_test_config(2, 3));
  start_new_replica();
  start_new_replica();
  EXPECT_THAT(run_cluster_command({"status"}).output, HasSubstr("is no member"));
  EXPECT_THAT(run_replica_command({"add", "0.3", "0.4"}),
              HasSubstr("are 0.0, 0.1, 0.2, 0.3, 0.4."));
  EXPECT_THAT(run_replica_command({"remove", "0.0", "0.1"}), HasSubstr("are 0.2, 0.3, 0.4."));
  unlist_replica(0);
  unlist_replica(1);
  start_new_replica();
  EXPECT_THAT(run_replica_command({"move", "0.2", "0.5"}), HasSubstr("are 0.3, 0.4, 0.5."));
  unlist_replica(2);
  EXPECT_THAT(run_replica_command({"move", "0.2", "0.5"}), HasSubstr("are 0.3, 0.4, 0.5."));
  const CommandResult transfer = run_cluster_command({"transfer-leadership", "--site=0", "--to=5"});
  EXPECT_EQ(transfer.exit_code, 0) << transfer.output;
  wait_for_commits();

  get_processes().kill_nodes({{0, 3}, {0, 4}, {0, 5}});
  get_cluster().start_nodes();
  wait_for_commits();
  verify_transfers();
}

TEST_F(ReplicaCommandTest, ClientAdoptsAFileWithNoneOfTheReplicasThatItKnows) {
  start_cluster(make_test_config(1, 3));
  const std::filesystem::path client_file = get_directory() / "client.toml";
  config::write_cluster_config(get_cluster().get_config(), client_file);
  const auto client =
      std::get<std::unique_ptr<Client>>(Client::connect({.cluster_file = client_file}));
  for (int count = 0; count < 3; ++count) {
    start_new_replica();
  }
  run_replica_command({"add", "0.3", "0.4"});
  run_replica_command({"move", "0.0", "0.5"});
  run_replica_command({"remove", "0.1", "0.2"});
  get_processes().kill_nodes({{0, 0}, {0, 1}, {0, 2}});
  for (const ReplicaIndex replica : {0, 1, 2}) {
    unlist_replica(replica);
  }
  config::write_cluster_config(get_cluster().get_config(), client_file);
  EXPECT_TRUE(wait_until([&] {
    return BlockingClient(*client).execute_sql("SELECT 1").decision.status == Status::kCommitted;
  }));
}

TEST_F(ReplicaCommandTest, InterruptedChangeIsShownAndFinishes) {
  start_cluster(make_test_config(1, 3));
  start_new_replica();
  get_processes().kill_node({0, 3});
  ASSERT_TRUE(wait_until([&] {
    Future<std::optional<Error>> result;
    get_client().change_replicas(0, 0, {3}, {0}, result.get_callback());
    result.wait_for_result();
    return run_cluster_command({"status"}).output.find("waits for 0.3") != std::string::npos;
  }));
  {
    const std::filesystem::path output = get_directory() / "output";
    const launcher::ChildProcess command(
        {get_firmdb_program(),
         {"replica", "move", "0.0", "0.3", "--cluster", get_cluster().get_cluster_file()},
         output});
    EXPECT_TRUE(wait_until(
        [&] { return read_file(output).find("0.3 does not answer") != std::string::npos; }));
  }
  get_processes().start_node({0, 3});
  EXPECT_THAT(run_replica_command({"move", "0.0", "0.3"}), HasSubstr("are 0.1, 0.2, 0.3."));
}

TEST_F(ReplicaCommandTest, RefusesUnsafeStepsAndRemovesADeadReplica) {
  start_cluster(make_test_config(1, 3));
  EXPECT_THAT(run_replica_command({"add", "0.3"}, 1), HasSubstr("has no node 0.3"));
  EXPECT_THAT(run_replica_command({"remove", "0.1", "1.1"}, 2), HasSubstr("one shard"));
  EXPECT_THAT(run_replica_command({"move", "0.1", "0.2"}, 1), HasSubstr("must replace a voter"));
  EXPECT_THAT(run_replica_command({"remove", "0.0", "0.1"}, 1), HasSubstr("2 to 5 voters, not 1"));
  EXPECT_THAT(run_replica_command({"remove", "0.1"}, 1), HasSubstr("would have two voters"));

  get_processes().kill_node({0, 1});
  EXPECT_THAT(run_replica_command({"remove", "0.1"}), HasSubstr("are 0.0, 0.2."));
  get_processes().kill_node({0, 0});
  get_cluster().wipe_node({0, 0});
  get_processes().start_node({0, 0});
  EXPECT_EQ(query_integer("SELECT 1"), 1);
}

}  // namespace
}  // namespace firmdb::test_support

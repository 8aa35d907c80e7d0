// A GoogleTest fixture with a cluster of real processes on free ports. Its methods throw
// std::runtime_error, which fails the test, if they do not succeed within kTestTimeout.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <memory>
#include <optional>

#include "firmdb/blocking.h"
#include "launcher/local_cluster.h"
#include "tests/support/command.h"
#include "tests/support/temporary_directory.h"

namespace firmdb::test_support {

/// A layout on free ports.
config::ClusterConfig make_test_config(SiteId site_count, ReplicaIndex replica_count,
                                       config::Placement placement = config::Placement::kSameSite);

class ClusterFixture : public ::testing::Test {
 protected:
  /// Starts the nodes and waits until they are ready. Stops any earlier cluster of this test.
  void start_cluster(config::ClusterConfig config,
                     const std::filesystem::path& executable = get_firmdb_program());
  /// Fails the test if a node has exited by itself, and prints the logs of a failed test.
  void TearDown() override;

  launcher::LocalCluster& get_cluster() { return *cluster_; }
  launcher::NodeProcesses& get_processes() { return cluster_->get_processes(); }
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_.get_path(); }
  /// An administrator's client, connected on first use.
  Client& get_client(SiteId home_site = 0);
  /// Makes get_client() connect again, with the current cluster file.
  void close_clients() { clients_.clear(); }

  void apply_definitions(const std::string& script);
  /// Replaces Status::kOutcomeUnknown by the decision that the home site reports.
  Decision resolve_outcome(const TransactionResult& result);
  /// Commits the transaction exactly once, and returns its rows. Repeats it only after a
  /// refusal or a lost leader. Any other failure, such as a conflict or a missed deadline, throws.
  std::vector<Row> commit_statement(const std::string& statement, const Row& parameters = {},
                                    SiteId home_site = 0);
  /// Returns the first column of the first row.
  std::int64_t query_integer(const std::string& statement, SiteId home_site = 0);
  /// Runs `firmdb` with `arguments` and this cluster's --cluster option.
  CommandResult run_cluster_command(std::vector<std::string> arguments);

  NodeId wait_for_leader(SiteId site);
  /// Waits until `node` has applied everything that its site's leader has applied now.
  void wait_until_caught_up(NodeId node);
  /// Returns the first metric whose name contains `name_part`.
  double read_metric(NodeId node, std::string_view name_part);
  [[nodiscard]] bool wait_for_log_text(NodeId node, std::string_view text);
  std::string read_node_log(NodeId node);

 private:
  TemporaryDirectory directory_;
  int cluster_count_ = 0;
  std::optional<launcher::LocalCluster> cluster_;
  std::map<SiteId, std::unique_ptr<Client>> clients_;
};

}  // namespace firmdb::test_support

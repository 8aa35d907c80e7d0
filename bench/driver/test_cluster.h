// The cluster that the benchmark starts for one run.
#pragma once

#include <filesystem>

#include "bench/workload/workload.h"
#include "launcher/local_cluster.h"

namespace firmdb::bench {

struct TestClusterOptions {
  /// The cluster's files go into a new directory inside this one.
  std::filesystem::path parent_directory = "/var/tmp";
  /// Leave that directory, with the nodes' logs, after the run.
  bool keeps_data = false;
  /// "key=value" entries of the cluster file's [engine], [replication] and [process] tables.
  std::vector<std::string> engine_overrides;
  std::vector<std::string> replication_overrides;
  std::vector<std::string> process_overrides;
  /// The `firmdb` program. Empty: the one beside the running program.
  std::filesystem::path executable;
};

/// Applies "key=value" entries to the defaults. Throws std::runtime_error.
EngineOptions read_engine_overrides(const std::vector<std::string>& overrides);
/// The workload's sites, replicas, placement and network, on loopback with every port 0.
config::ClusterConfig make_workload_config(const Workload& workload);

/// Writes the cluster's files but starts no node. Throws std::runtime_error. Not thread-safe.
class TestCluster {
 public:
  TestCluster(config::ClusterConfig config, const TestClusterOptions& options,
              std::vector<int> cpus);
  TestCluster(const Workload& workload, const TestClusterOptions& options, std::vector<int> cpus)
      : TestCluster(make_workload_config(workload), options, std::move(cpus)) {}
  TestCluster(const TestCluster&) = delete;
  TestCluster& operator=(const TestCluster&) = delete;
  ~TestCluster() { cluster_.get_processes().stop_nodes(cluster_.get_config().list_nodes()); }

  launcher::LocalCluster& get_cluster() { return cluster_; }

 private:
  /// Destroyed after the nodes have stopped.
  struct Directory {
    explicit Directory(const TestClusterOptions& options);
    Directory(const Directory&) = delete;
    Directory& operator=(const Directory&) = delete;
    ~Directory();

    std::filesystem::path path;
    bool is_kept;
  };

  Directory directory_;
  launcher::LocalCluster cluster_;
};

}  // namespace firmdb::bench

// A whole cluster, or one host's part of it, as `firmdb node` child processes on this machine.
//
// Threading: methods may be called from any thread, except that update_config() must not run
// concurrently with any other. Failure: methods throw std::runtime_error. The kernel kills the
// nodes if this process dies.
#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "config/cluster_config.h"
#include "launcher/node_processes.h"
#include "launcher/port_allocator.h"

namespace firmdb::launcher {

/// One of the hosts of a cluster on several machines.
struct HostSelection {
  /// Only the nodes whose address has this host run here. There may be none.
  std::string name;
  /// The role that queries the nodes' status.
  std::string role;
};

struct LocalClusterOptions {
  /// Its directory is created if it is missing.
  std::filesystem::path cluster_file;
  /// If set, it is written to `cluster_file`, with a free port in place of each port 0. Otherwise
  /// `cluster_file` must exist.
  std::optional<config::ClusterConfig> config;
  /// The `firmdb` program. Empty: the one in the directory of the running program.
  std::filesystem::path executable;
  /// The CPUs that the nodes may run on. Empty: those of the constructing thread.
  std::vector<int> cpus;
  /// If set, the credentials must exist.
  std::optional<HostSelection> host;
};

class StatusProbe;
class EmulationFile;

struct ReadinessTimeout : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class LocalCluster {
 public:
  /// Creates the missing credentials and, with [network], the emulation control file at
  /// get_config().get_emulation_file(). Starts no node, and keeps existing data.
  explicit LocalCluster(LocalClusterOptions options);
  /// Kills the nodes. Their data stays.
  ~LocalCluster();

  /// Starts every local node that is not running.
  void start_nodes();
  /// Waits until every shard has a leader and every running node that is not paused leads or
  /// follows. Throws, quoting a node's log, if one exits, and ReadinessTimeout if `timeout` passes.
  /// Requires a whole cluster.
  void wait_until_ready(Duration timeout = std::chrono::seconds(60));
  /// Asks the shard's running replicas that are not paused; blocks for up to a second. nullopt:
  /// none of them answers that it leads.
  std::optional<NodeId> find_leader(SiteId site, ShardIndex shard_index = 0);
  /// Deletes the data directory of a node that is not running.
  void wipe_node(NodeId node);
  /// Rewrites the cluster file as the constructor does, creates the missing credentials and makes
  /// the running nodes reload the file. Starts no node. Requires a whole cluster, and an unchanged
  /// `config.network`.
  void update_config(config::ClusterConfig config);

  /// Starts, pauses, resumes, kills and measures single nodes.
  NodeProcesses& get_processes() { return *processes_; }
  [[nodiscard]] const std::vector<NodeId>& get_local_nodes() const { return local_nodes_; }
  [[nodiscard]] const StatusProbe& get_status_probe() const { return *status_probe_; }
  /// As loaded from get_cluster_file(), so with absolute directories and the chosen ports.
  [[nodiscard]] const config::ClusterConfig& get_config() const { return config_; }
  [[nodiscard]] const std::filesystem::path& get_cluster_file() const { return cluster_file_; }
  [[nodiscard]] std::filesystem::path get_log_directory() const {
    return config_.data_directory / "logs";
  }

 private:
  void lock_data_directory();
  void write_config(config::ClusterConfig config);

  std::filesystem::path cluster_file_;
  config::ClusterConfig config_;
  std::vector<NodeId> local_nodes_;
  PortAllocator port_allocator_;
  std::optional<net::Descriptor> data_directory_lock_;
  std::unique_ptr<EmulationFile> emulation_file_;
  std::unique_ptr<NodeProcesses> processes_;
  std::unique_ptr<StatusProbe> status_probe_;
};

}  // namespace firmdb::launcher

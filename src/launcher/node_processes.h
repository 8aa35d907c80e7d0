// The `firmdb node` child processes of one cluster file.
//
// Threading: thread-safe. Failure: methods throw std::runtime_error. The kernel kills the nodes if
// this process dies.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/actor.h"
#include "config/cluster_config.h"
#include "launcher/cpu_plan.h"
#include "launcher/resource_usage.h"

namespace firmdb::launcher {

class ChildProcess;

struct NodeProcessOptions {
  std::filesystem::path cluster_file;
  /// The `firmdb` program. Empty: the one in the directory of the running program.
  std::filesystem::path executable;
  /// Each node appends to its own file there. Empty: nodes inherit standard error.
  std::filesystem::path log_directory;
  /// Empty: the CPUs of the constructing thread.
  std::vector<int> cpus;
  /// Passed to each node as --leader-sync-interval-ms.
  std::chrono::milliseconds leader_sync_interval{};
};

struct NodeExit {
  NodeId node;
  /// The exit code or signal, and the end of the node's log.
  std::string description;
  /// The exit code is 0.
  bool is_clean = false;
};

class NodeProcesses {
 public:
  /// With config.process.pin_leaders, divides the CPUs among `nodes`. Any other node may use all.
  NodeProcesses(NodeProcessOptions options, const config::ClusterConfig& config,
                const std::vector<NodeId>& nodes);
  /// Kills the nodes and waits for them.
  ~NodeProcesses();

  /// Starts or restarts `node` on its existing data, unless it is running. Does not wait for it.
  void start_node(NodeId node);
  /// SIGSTOP, SIGCONT and SIGKILL. They do nothing if `node` is not running. kill_node() waits for
  /// the exit.
  void pause_node(NodeId node);
  void resume_node(NodeId node);
  /// A node is frozen while its stall count is positive. Unlike a paused node, it stays active.
  void add_stall_count(NodeId node, int delta);
  void kill_node(NodeId node);
  /// Sends every SIGKILL before it waits, so that the nodes fail together.
  void kill_nodes(const std::vector<NodeId>& nodes);
  /// Sends SIGTERM, then SIGKILL after 10 s. Returns true if every node exited with code 0.
  bool stop_nodes(const std::vector<NodeId>& nodes);
  /// Sends SIGHUP to every running node.
  void reload_nodes();

  /// Returns, once each, the nodes that exited without kill_nodes() or stop_nodes().
  std::vector<NodeExit> collect_exits();
  /// Also true for a process whose exit collect_exits() has not returned yet.
  [[nodiscard]] bool has_process(NodeId node) const;
  /// The nodes that are running and not paused.
  [[nodiscard]] std::vector<NodeId> list_active_nodes() const;
  /// nullopt: `node` is not running.
  [[nodiscard]] std::optional<pid_t> get_pid(NodeId node) const;
  /// The cumulative fields include the node's earlier processes.
  [[nodiscard]] ResourceUsage get_usage(NodeId node) const;
  [[nodiscard]] std::filesystem::path get_log_file(NodeId node) const;
  /// As in NodeProcessOptions.
  [[nodiscard]] const std::filesystem::path& get_executable() const { return options_.executable; }

 private:
  struct Slot {
    std::unique_ptr<ChildProcess> process;
    bool is_paused = false;
    int stall_count = 0;
    ResourceUsage earlier_usage;
    /// What get_usage() last measured of `process`.
    mutable ResourceUsage last_usage;

    [[nodiscard]] bool is_running() const;
  };

  void create_log_directory() const;
  void set_paused(NodeId node, bool is_paused);
  bool terminate_nodes(const std::vector<NodeId>& nodes, int signal_number);

  NodeProcessOptions options_;
  std::map<NodeId, NodeCpus> cpu_plan_;
  mutable std::mutex mutex_;
  std::map<NodeId, Slot> slots_;
};

}  // namespace firmdb::launcher

#include "cli/supervisor.h"

#include <poll.h>
#include <unistd.h>

#include <climits>

#include "net/credentials.h"
#include "server/control_signals.h"

namespace firmdb::cli {

bool report_event(const std::string& message) {
  const std::string line = ("firmdb: " + message).substr(0, PIPE_BUF - 1) + '\n';
  pollfd output{STDERR_FILENO, POLLOUT};
  if (::poll(&output, 1, 0) != 1) {
    return false;
  }
  if (output.revents == POLLOUT) {
    std::ignore = ::write(STDERR_FILENO, line.data(), line.size());
  }
  return true;
}

namespace {

void follow_replica_lists(launcher::NodeProcesses& processes, launcher::ReplicaListWatcher& watcher,
                          const std::optional<std::string>& host, std::vector<NodeId>& nodes) {
  const std::optional<config::ClusterConfig> previous = watcher.reload_if_changed();
  if (!previous) {
    return;
  }
  const config::ClusterConfig& config = watcher.get_config();
  std::erase_if(nodes, [&](NodeId node) {
    if (!config.has_node(node)) {
      report_event("stopping node " + config::format_node(node) +
                   ", which has left the cluster file");
      processes.stop_nodes({node});
    }
    return !config.has_node(node);
  });
  for (const NodeId node : host ? config.list_host_nodes(*host) : config.list_nodes()) {
    if (!previous->has_node(node)) {
      report_event("starting node " + config::format_node(node) +
                   ", which has entered the cluster file");
      nodes.push_back(node);
    }
  }
}

}  // namespace

void supervise_nodes(launcher::NodeProcesses& processes, std::vector<NodeId> nodes,
                     launcher::ReplicaListWatcher watcher, const std::optional<std::string>& host,
                     const std::function<void()>& on_tick) {
  using server::ControlSignal;
  constexpr Duration kTickInterval = std::chrono::seconds(1);
  for (ControlSignal signal = server::wait_for_control_signal(kTickInterval);
       signal != ControlSignal::kStop; signal = server::wait_for_control_signal(kTickInterval)) {
    if (signal == ControlSignal::kReload) {
      processes.reload_nodes();
    }
    for (const launcher::NodeExit& exit : processes.collect_exits()) {
      report_event("restarting a node: " + exit.description);
    }
    follow_replica_lists(processes, watcher, host, nodes);
    // The failure to start one node must not end the others. The next tick tries again.
    for (const NodeId node : nodes) {
      try {
        if (!processes.has_process(node)) {
          if (!host) {
            net::issue_node_certificate(watcher.get_config().credentials_directory, node);
          }
          processes.start_node(node);
        }
      } catch (const std::runtime_error& error) {
        report_event("cannot restart node " + config::format_node(node) + ": " + error.what());
      }
    }
    if (on_tick) {
      on_tick();
    }
  }
  if (!processes.stop_nodes(nodes)) {
    throw std::runtime_error("a node did not exit with code 0 after SIGTERM; see its log");
  }
}

void wait_for_stop_signal() {
  while (server::wait_for_control_signal(std::chrono::hours(1)) != server::ControlSignal::kStop) {
  }
}

}  // namespace firmdb::cli

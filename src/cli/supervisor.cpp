#include "cli/supervisor.h"

#include <poll.h>
#include <unistd.h>

#include <climits>

#include "server/control_signals.h"

namespace firmdb::cli {

void report_event(const std::string& message) {
  const std::string line = ("firmdb: " + message).substr(0, PIPE_BUF - 1) + '\n';
  if (pollfd output{STDERR_FILENO, POLLOUT};
      ::poll(&output, 1, 0) == 1 && output.revents == POLLOUT) {
    std::ignore = ::write(STDERR_FILENO, line.data(), line.size());
  }
}

void supervise_nodes(launcher::NodeProcesses& processes, const std::vector<NodeId>& nodes,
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
    // The failure to start one node must not end the others. The next tick tries again.
    for (const NodeId node : nodes) {
      try {
        if (!processes.has_process(node)) {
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

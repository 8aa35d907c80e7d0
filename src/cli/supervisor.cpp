#include "cli/supervisor.h"

#include <fmt/core.h>

#include <cstdio>

#include "server/control_signals.h"

namespace firmdb::cli {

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
      fmt::print(stderr, "firmdb: restarting a node: {}\n", exit.description);
      processes.start_node(exit.node);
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

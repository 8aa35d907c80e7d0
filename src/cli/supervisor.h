// The main loop of the commands that run several nodes.
#pragma once

#include <functional>
#include <vector>

#include "launcher/node_processes.h"

namespace firmdb::cli {

/// Until SIGTERM or SIGINT: reports and restarts each node that exits, forwards SIGHUP, and calls
/// `on_tick` (if set) every second. Then stops `nodes`. Requires server::block_control_signals().
void supervise_nodes(launcher::NodeProcesses& processes, const std::vector<NodeId>& nodes,
                     const std::function<void()>& on_tick = {});

}  // namespace firmdb::cli

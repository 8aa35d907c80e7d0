// The main loops of the commands that run until they are stopped. They require
// server::block_control_signals().
#pragma once

#include <functional>
#include <vector>

#include "launcher/node_processes.h"
#include "launcher/replica_list_watcher.h"

namespace firmdb::cli {

/// Until SIGTERM or SIGINT: reports and restarts each node that exits, forwards SIGHUP, and calls
/// `on_tick` (if set) every second. Then stops `nodes`. Also stops the replicas that leave the
/// cluster file, and starts those that enter it with `host`. Without a `host`, it starts all of
/// them and issues their certificates.
void supervise_nodes(launcher::NodeProcesses& processes, std::vector<NodeId> nodes,
                     launcher::ReplicaListWatcher watcher, const std::optional<std::string>& host,
                     const std::function<void()>& on_tick = {});

/// Writes a line to standard error, or drops it if that is closed or would block.
/// Returns false if stderr has no room for the line now.
bool report_event(const std::string& message);

/// Returns at SIGTERM or SIGINT.
void wait_for_stop_signal();

}  // namespace firmdb::cli

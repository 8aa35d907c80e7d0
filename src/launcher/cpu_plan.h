// Divides a machine's CPUs among its nodes before they start. The kernel would instead move their
// threads at most wake-ups, which costs a third more CPU time: journal/cpu-placement.md.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/actor.h"

namespace firmdb::launcher {

using CpuList = std::vector<int>;

/// An empty list restricts nothing.
struct NodeCpus {
  /// For the shard's thread, in each role.
  CpuList leader_cpus;
  CpuList follower_cpus;
  /// For all other threads.
  CpuList process_cpus;
  /// False if `process_cpus` are so crowded that a send thread, and heartbeats with it, would wait.
  bool use_send_thread = true;
  /// True if a leader competes with other nodes for its CPUs, and a successor would too.
  bool shares_cpus = false;
};

/// Gives each site's leader one of `cpus`, and each node one of the rest. Assigns nothing if
/// `nodes` are of one site. Threads stall on `interrupt_cpu`, so it stays unused unless CPUs are
/// few.
std::map<NodeId, NodeCpus> plan_node_cpus(const std::vector<NodeId>& nodes, CpuList cpus,
                                          std::optional<int> interrupt_cpu);

}  // namespace firmdb::launcher

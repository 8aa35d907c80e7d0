// Gives each leader its own CPU on a machine that hosts several sites, so that its cache contents
// survive between wake-ups: journal/memory-latency.md.
#pragma once

#include <optional>
#include <vector>

#include "config/cluster_config.h"

namespace firmdb::server {

/// An empty list leaves the placement to the kernel.
struct CpuPlacement {
  /// For the shard's thread while the node leads.
  std::vector<int> leader_cpus;
  /// For all other threads.
  std::vector<int> shared_cpus;
};

/// Reserves one of `allowed_cpus` for each site with a replica on the host of `node`, if there are
/// several such sites and at least as many CPUs remain. Their syncs keep `interrupt_cpu` so busy
/// that threads stall on it, so it stays unused unless CPUs are few: journal/shared-disk.md.
CpuPlacement plan_cpu_placement(const config::ClusterConfig& config, NodeId node,
                                std::vector<int> allowed_cpus,
                                std::optional<int> interrupt_cpu = std::nullopt);

}  // namespace firmdb::server

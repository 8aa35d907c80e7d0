// Divides a machine's CPUs among its nodes, so that cache contents survive between wake-ups and
// two leaders never wait for one CPU: journal/cpu-placement.md.
#pragma once

#include <optional>
#include <vector>

#include "config/cluster_config.h"

namespace firmdb::server {

/// An empty list leaves the placement to the kernel.
using CpuList = std::vector<int>;

struct CpuPlacement {
  /// For the shard's thread while the node leads.
  CpuList leader_cpus;
  /// For all other threads.
  CpuList shared_cpus;
  /// If set, the threads of the shard and the log run on one of `shared_cpus`, which balance_cpus()
  /// selects, and start on this one. A leader with `leader_cpus` is exempt.
  std::optional<int> first_balanced_cpu;
  /// The leader moves to `shared_cpus` while its own CPU is contended. Containers with different
  /// host names may share one machine, and their leaders then select the same CPU.
  bool is_pin_revocable = false;
  /// More than two followers share each CPU, so a leader's send thread would wait for one.
  bool are_shared_cpus_crowded = false;
};

/// If several sites have a replica on the host of `node`, reserves one of `allowed_cpus` for each
/// site's leader and balances the followers. It balances all nodes instead if fewer CPUs would
/// remain than sites, or than a quarter of the followers. The sites' syncs keep `interrupt_cpu` so
/// busy that threads stall on it, so it stays unused unless CPUs are few: journal/shared-disk.md. A
/// host's only site also gets a leader CPU, if the cluster has other sites and the host has at
/// least 4 CPUs: journal/multi-machine.md.
CpuPlacement plan_cpu_placement(const config::ClusterConfig& config, NodeId node,
                                CpuList allowed_cpus,
                                std::optional<int> interrupt_cpu = std::nullopt);

}  // namespace firmdb::server

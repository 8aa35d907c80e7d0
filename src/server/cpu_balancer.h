// Selects a node's one CPU on a machine that runs several sites. The kernel would instead move
// threads at each wake-up, and at times queue many on one CPU: journal/cpu-placement.md.
#pragma once

#include "server/cpu_placement.h"
#include "server/host_load.h"

namespace firmdb::server {

struct CpuBalance {
  int cpu = 0;
  /// The mean share of the CPUs' time that all nodes use.
  double utilization = 0;
};

/// Keeps `own.cpu`, unless that is busy and another of `cpus` would be clearly less so even with
/// this node. Requires that `cpus` contains `own.cpu`.
CpuBalance balance_cpus(const CpuList& cpus, NodeLoad own, std::span<const NodeLoad> others);

}  // namespace firmdb::server

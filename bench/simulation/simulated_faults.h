// Injects the faults of a workload file into a simulated cluster.
#pragma once

#include "bench/workload/workload.h"
#include "sim/faults/fault_injector.h"

namespace firmdb::bench {

/// Starts `fault` now. A degraded link keeps its bandwidth, and the generator applies feed_stall.
void inject_simulated_fault(sim::Cluster& cluster, sim::FaultInjector& injector,
                            const Fault& fault);

}  // namespace firmdb::bench

// The public client interface on a simulated client process, so that one load generator drives
// both real and simulated clusters.
#pragma once

#include "bench/simulation/simulated_thread.h"
#include "sim/runtime/cluster.h"

namespace firmdb::bench {

/// Outside an event of `thread`, an operation returns after its callback has run or its stream is
/// live, so that firmdb/blocking.h works. Both arguments must outlive the client.
std::unique_ptr<Client> create_simulated_client(sim::Cluster& cluster, SimulatedThread& thread,
                                                SiteId home_site);

}  // namespace firmdb::bench

// Online DDL that changes the catalog version but not the meaning of any operation.
#pragma once

#include "sim/runtime/cluster.h"
#include "sim/workloads/history.h"

namespace firmdb::sim {

/// Applies one random script through `client` at a random time before `end_time`.
void schedule_definition(Cluster& cluster, ClientProcess& client, WallTime end_time,
                         History& history);

}  // namespace firmdb::sim

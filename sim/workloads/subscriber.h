// Records a site's outcome and change streams.
#pragma once

#include "sim/runtime/cluster.h"
#include "sim/workloads/history.h"

namespace firmdb::sim {

/// Follows both streams of `subscription.site` from their first record. `subscription` must stay
/// valid while the simulation runs.
void follow_streams(Cluster& cluster, ClientProcess& client, Subscription& subscription);

/// Adds a subscriber at a random site that is paused once before `end_time`.
void start_lagging_subscriber(Cluster& cluster, WallTime end_time, History& history);

}  // namespace firmdb::sim

// Runs a trace with the benchmark's load generator on a simulated cluster, in one thread.
#pragma once

#include "bench/checker/history.h"
#include "bench/driver/site_driver.h"
#include "bench/schema/schema.h"
#include "bench/simulation/simulated_thread.h"
#include "sim/runtime/cluster.h"

namespace firmdb::bench {

struct SimulationOptions {
  SchemaOptions schema;
  EngineOptions engine;
  /// Simulated CPU time of one unit of Shard::get_work_count(), from the start of warm-up.
  Duration work_cost = std::chrono::microseconds(1);
};

/// The links have the workload's round trips, mean jitter and loss, but no bandwidth limit. The
/// methods throw std::runtime_error.
class TraceSimulation {
 public:
  /// Starts the cluster and loads the schema and the rows. `trace` must outlive the object.
  TraceSimulation(const Trace& trace, const SimulationOptions& options);

  /// Call once. Returns the history without its `source`.
  checker::History run_trace();

  sim::Cluster& get_cluster() { return cluster_; }
  /// The true time at the end of warm-up.
  [[nodiscard]] WallTime get_epoch() const { return epoch_; }

 private:
  const Trace& trace_;
  const SimulationOptions options_;
  sim::Cluster cluster_;
  const std::shared_ptr<SimulatedThread> thread_;
  std::vector<SiteConnection> connections_;
  WallTime epoch_;
};

}  // namespace firmdb::bench

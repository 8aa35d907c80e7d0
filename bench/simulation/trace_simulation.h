// Runs a trace with the benchmark's load generator on a simulated cluster, in one thread.
#pragma once

#include "bench/checker/history.h"
#include "bench/driver/site_driver.h"
#include "bench/schema/schema.h"
#include "bench/simulation/simulated_thread.h"
#include "sim/faults/fault_injector.h"

namespace firmdb::bench {

struct SimulationOptions {
  SchemaOptions schema;
  EngineOptions engine;
  /// Simulated CPU time of one unit of Shard::get_work_count(), from the start of warm-up.
  Duration work_cost = std::chrono::microseconds(1);
  /// Adds the delays of a local cluster of servers: the real connections between sites with their
  /// bandwidth and linger, the pacing of the event loop, and the syncs of a shared disk.
  bool imitates_servers = false;
};

/// The links have the workload's round trips, mean jitter and loss. The
/// methods throw std::runtime_error.
class TraceSimulation {
 public:
  /// Starts the cluster and loads the schema and the rows. `trace` must outlive the object.
  TraceSimulation(const Trace& trace, const SimulationOptions& options);

  /// Call once. Returns the history without its `source`.
  checker::History run_trace();

  sim::Cluster& get_cluster() { return cluster_; }
  /// After run_trace(): the nodes' counters since the end of warm-up, and as `site_messages` the
  /// messages between sites.
  [[nodiscard]] const sim::Counters& get_counters() const { return counters_; }
  /// The true time at the end of warm-up.
  [[nodiscard]] WallTime get_epoch() const { return epoch_; }

 private:
  void count_site_messages();

  const Trace& trace_;
  const SimulationOptions options_;
  sim::Cluster cluster_;
  sim::FaultInjector injector_{cluster_};
  const std::shared_ptr<SimulatedThread> thread_;
  std::vector<SiteConnection> connections_;
  WallTime epoch_;
  sim::Counters counters_;
};

}  // namespace firmdb::bench

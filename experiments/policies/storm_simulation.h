// Runs a benchmark trace on the simulated cluster, with the benchmark's own SQL.
#pragma once

#include "bench/schema/rows.h"
#include "sim/runtime/cluster.h"

namespace firmdb::experiments {

struct StormOptions {
  bench::SchemaOptions schema;
  EngineOptions engine;
  /// Simulated CPU time of one unit of Shard::get_work_count(), from the start of warm-up.
  Duration work_cost = std::chrono::microseconds(1);
};

struct StormResult {
  /// Only `firing_checks` and `actions` are filled.
  bench::RunRecord record;
  /// By EventIndex: the earliest expiry of the readings that fired the check or that it used.
  std::vector<Duration> earliest_expiries;
  sim::Counters counters;
};

/// Sends the trace's readings and read-only checks; its background transactions and faults are
/// ignored. The round trips are those of the reference grid, whatever the workload states.
StormResult simulate_storm(const bench::Trace& trace, const StormOptions& options);

}  // namespace firmdb::experiments

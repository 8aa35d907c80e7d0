// Runs the shedding benchmark (docs/benchmark.md) on a local cluster.
#pragma once

#include <atomic>
#include <ostream>

#include "bench/driver/test_cluster.h"
#include "bench/shedding/shed_workload.h"

namespace firmdb::bench {

struct ShedArguments {
  ShedOptions options;
  TestClusterOptions cluster;
};

struct ShedResult {
  std::size_t violation_count = 0;
  std::size_t commit_count = 0;
  /// 99.9% of the firings have committed, with a p99 under 100 ms.
  bool meets_goal = false;
};

/// Throws std::runtime_error if the benchmark cannot run, or once `is_interrupted` is set.
ShedResult run_shed(const ShedArguments& arguments, const std::atomic<bool>& is_interrupted,
                    std::ostream& log);

}  // namespace firmdb::bench

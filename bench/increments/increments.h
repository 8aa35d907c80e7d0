// The increments benchmark (docs/benchmark.md): clients increment a row at each of three sites.
#pragma once

#include <atomic>
#include <ostream>

#include "bench/driver/test_cluster.h"

namespace firmdb::bench {

struct IncrementsArguments {
  /// One step with and one without RETURNING for each.
  std::vector<std::uint32_t> rates_per_s{50'000,  100'000, 200'000, 300'000,
                                         400'000, 500'000, 600'000, 700'000};
  double step_seconds = 2;
  std::uint32_t rows_per_site = 3333;
  double zipf_exponent = 0.6;
  std::uint32_t timeout_ms = 500;
  std::uint32_t server_core_count = 9;
  std::uint32_t thread_count = 8;
  std::uint64_t seed = 1;
  TestClusterOptions cluster;
};

/// Returns false if an answer, a returned value or a final row is wrong. Throws std::runtime_error
/// if the benchmark cannot run, or once `is_interrupted` is set.
bool run_increments(const IncrementsArguments& arguments, const std::atomic<bool>& is_interrupted,
                    std::ostream& log);

}  // namespace firmdb::bench

// The overload benchmark (docs/benchmark.md): each resource at a multiple of its measured capacity,
// beside critical trips that fit.
#pragma once

#include <atomic>
#include <ostream>

#include "bench/driver/test_cluster.h"

namespace firmdb::bench {

struct OverloadArguments {
  /// The names of scenarios. Empty: all.
  std::vector<std::string> rows;
  /// Multiples of the peak goodput.
  std::vector<double> factors{2, 10};
  double step_seconds = 3;
  /// If not 0, it replaces the search for the peak goodput.
  double peak_rate_per_s = 0;
  std::uint32_t server_core_count = 9;
  std::uint32_t thread_count = 8;
  std::uint64_t seed = 1;
  TestClusterOptions cluster;
};

struct OverloadStep {
  double peak_rate_per_s = 0;
  double offered_rate_per_s = 0;
  double goodput_per_s = 0;
  double on_time_trip_ratio = 0;
  std::uint64_t late_count = 0;
  /// From the end of the overload to the start of the last operation that failed.
  Duration recovery_time{};
  /// The share of time in which the leader of site 0 did not wait for input.
  double busy_ratio = 0;
  std::uint64_t election_count = 0;
  double steal_core_count = 0;

  /// The names of the columns that miss their goals.
  [[nodiscard]] std::vector<std::string> list_missed_goals() const;
};

/// Returns false if a step misses a goal, or the sites' trips differ. Throws std::runtime_error if
/// the benchmark cannot run, or once `is_interrupted` is set.
bool run_overload(const OverloadArguments& arguments, const std::atomic<bool>& is_interrupted,
                  std::ostream& log);

}  // namespace firmdb::bench

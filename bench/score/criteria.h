// Evaluates a workload's [pass] table and the shedding order against a Score.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/score/score.h"

namespace firmdb::bench {

/// A run whose send lag at p99.9 exceeds this is void.
inline constexpr Duration kMaxSendLag = std::chrono::milliseconds(5);

struct Criterion {
  std::string name;
  /// nullopt if the run has nothing that the criterion applies to; it is then met.
  std::optional<double> value;
  double threshold = 0;
  bool is_met = true;
  /// Where the worst value occurred; may be empty.
  std::string detail;
};

/// Infinity for kInfiniteLatency.
double to_milliseconds(Duration duration);

/// The eligible work of the storm phases.
Tally sum_storm_phases(const Workload& workload, const WorkScore& work);

/// `memory_growth_ratio` is nullopt if it could not be measured, which fails
/// max_memory_growth_ratio.
std::vector<Criterion> evaluate_criteria(const Workload& workload, const Score& score,
                                         std::optional<double> memory_growth_ratio);

}  // namespace firmdb::bench

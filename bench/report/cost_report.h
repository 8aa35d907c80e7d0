// The servers' CPU time for one more action, from two load levels of one run.
#pragma once

#include "bench/report/report.h"

namespace firmdb::bench {

/// The indexes of the phases that are measured.
struct LoadLevels {
  std::size_t low_phase = 0;
  std::size_t high_phase = 0;
};

/// `run` is evaluate_run()'s report of `history`.
/// Throws std::runtime_error if a phase boundary has no usage sample.
Json describe_cost(const Workload& workload, const checker::History& history, const Json& run,
                   LoadLevels levels);

/// Formats the result of describe_cost().
std::string format_cost(const Json& cost);

}  // namespace firmdb::bench

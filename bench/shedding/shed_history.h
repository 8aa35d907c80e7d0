// What the clients of the shedding benchmark received, its check and its summary.
#pragma once

#include "bench/shedding/shed_workload.h"

namespace firmdb::bench {

template <typename Record>
struct Received {
  Record record;
  /// From the request's sample time, or from the check's submission.
  Duration latency{};
};

struct ShedHistory {
  std::vector<Received<Outcome>> firings;
  std::vector<Received<Decision>> checks;
};

/// Replays the commits in the serial order. Returns a description of each of the first results,
/// readings and missing outcomes that are wrong.
std::vector<std::string> check_shed_history(const ShedOptions& options, const ShedHistory& history);

struct LatencySummary {
  std::size_t count = 0;
  std::size_t commit_count = 0;
  /// One that has not committed counts as Duration::max().
  Duration median{};
  Duration p99{};
  Duration maximum{};
  double mean_attempt_count = 0;
};

LatencySummary summarize_firings(const ShedHistory& history);
LatencySummary summarize_checks(const ShedHistory& history);

}  // namespace firmdb::bench

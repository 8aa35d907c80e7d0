// Runs a range of seeds in child processes, so that a crash or a hang is attributed to its seed.
#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "sim/simulation.h"

namespace firmdb::sim {

/// Both ends are included.
struct SeedRange {
  std::uint64_t first = 0;
  std::uint64_t last = 0;
};

/// Accepts "FIRST..LAST" or one seed, each below 2^63.
std::optional<SeedRange> parse_seed_range(std::string_view text);

struct SeedRunnerOptions {
  SeedRange seeds;
  unsigned job_count = 1;
  /// CPU time after which a seed counts as hung.
  std::chrono::seconds cpu_timeout{120};
  /// Called in a child process.
  std::function<SimulationResult(std::uint64_t seed)> run_seed;
  /// Called in this process, in completion order. Returns false to stop.
  std::function<bool(std::uint64_t seed, const SimulationResult&)> on_result;
};

/// The calling process must have one thread. A crash is reported as the violation "crash".
void run_seeds(const SeedRunnerOptions& options);

}  // namespace firmdb::sim

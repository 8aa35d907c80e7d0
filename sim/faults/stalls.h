// Freezes a process at random times, as a busy hypervisor does.
#pragma once

#include "sim/runtime/process.h"

namespace firmdb::sim {

struct StallPattern {
  /// The mean of the exponential time between two stalls.
  Duration mean_run_time{};
  /// A stall's length is uniform between these.
  Duration min_stall_time{};
  Duration max_stall_time{};
};

/// Schedules all stalls of the next `duration`. They depend only on `seed`, so that two versions of
/// the engine can be compared on the same ones.
void schedule_stalls(Scheduler& scheduler, Process& process, const StallPattern& pattern,
                     Duration duration, std::uint64_t seed);

}  // namespace firmdb::sim

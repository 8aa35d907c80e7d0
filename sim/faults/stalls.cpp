#include "sim/faults/stalls.h"

#include <algorithm>

namespace firmdb::sim {

void schedule_stalls(Scheduler& scheduler, Process& process, const StallPattern& pattern,
                     Duration duration, std::uint64_t seed) {
  Random random(seed);
  for (Duration delay{}; (delay += random.draw_exponential(pattern.mean_run_time)) < duration;) {
    scheduler.schedule_after(delay, [&process] { process.pause(); });
    delay = std::min(delay + random.draw_duration(pattern.min_stall_time, pattern.max_stall_time),
                     duration);
    scheduler.schedule_after(delay, [&process] { process.resume(); });
  }
}

}  // namespace firmdb::sim

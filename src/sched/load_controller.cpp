#include "sched/load_controller.h"

#include <algorithm>

namespace firmdb::sched {
namespace {

using namespace std::chrono_literals;

/// The batch interval grows with the open transactions, which by Little's law follow both the rate
/// and the delay.
constexpr Duration kBatchIntervalPerTransaction = 16us;
constexpr Duration kMaxBatchInterval = 6ms;
/// A few dozen open transactions reach this interval: journal/log-storage.md.
constexpr Duration kBusyEntryInterval = 1500us;
constexpr int kEntryIntervalFactor = 4;
/// Under load a late message is more likely queued than lost, and a copy would add to the queue.
constexpr std::size_t kSheddingRedundancyBudget = 32;

}  // namespace

LoadPolicy LoadController::update_policy(MonotonicTime now, const Observation& observation) {
  const double shortage = observation.cpu_shortage;
  const bool is_shedding =
      shedding_level_.update_level(std::max(observation.remote_level, observation.contact_level),
                                   now) > 0;
  const Duration batch_interval = std::min(
      kBatchIntervalPerTransaction * static_cast<int>(observation.open_count), kMaxBatchInterval);
  const auto redundancy_budget = static_cast<double>(
      is_shedding ? kSheddingRedundancyBudget : LoadPolicy::kMaxRedundancyBudget);
  // One more critical call must not take the treatment from a class for long. An overloaded class
  // needs its batches, and its cost would delay the next such call.
  const bool is_recent_refused =
      peak_admission_level_.update_level(observation.admission_level, now) >
      observation.recent_criticality;
  return {
      .admission_level = observation.admission_level,
      .remote_level = observation.remote_level,
      .top_criticality =
          is_recent_refused ? observation.top_criticality : observation.recent_criticality,
      .batch_interval = batch_interval,
      .entry_interval = std::min(kEntryIntervalFactor * batch_interval,
                                 std::chrono::floor<Duration>(kBusyEntryInterval * (1 + shortage))),
      .redundancy_budget = static_cast<std::size_t>(redundancy_budget * (1 - shortage))};
}

}  // namespace firmdb::sched

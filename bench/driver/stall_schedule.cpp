#include "bench/driver/stall_schedule.h"

#include <map>

namespace firmdb::bench {

StallSchedule::StallSchedule(std::uint64_t seed, std::size_t fault_index, const Fault& fault,
                             NodeId node)
    : fault_(fault),
      random_(seed, Stream::kStalls, fault_index,
              (std::uint64_t{to_number(node.get_shard())} << 8U) | node.replica),
      previous_end_(fault.start) {}

std::optional<Interval> StallSchedule::draw_freeze() {
  const Duration begin =
      previous_end_ + std::chrono::round<Duration>(fault_.run_time * random_.draw_exponential());
  previous_end_ = std::min(begin + random_.draw_uniform(fault_.stall_time), fault_.end);
  return begin < fault_.end ? std::optional(Interval{begin, previous_end_}) : std::nullopt;
}

std::vector<Freeze> run_stalls(std::vector<StallSchedule> schedules,
                               const StallControls& controls) {
  struct Transition {
    std::size_t schedule_index = 0;
    Duration scheduled_length{};
    /// nullopt if the transition starts the freeze.
    std::optional<Duration> frozen_at;
  };
  std::multimap<Duration, Transition> transitions;
  const auto schedule_freeze = [&](std::size_t index) {
    if (const std::optional<Interval> freeze = schedules[index].draw_freeze()) {
      transitions.emplace(freeze->begin, Transition{index, freeze->end - freeze->begin, {}});
    }
  };
  for (std::size_t index = 0; index < schedules.size(); ++index) {
    schedule_freeze(index);
  }
  std::vector<Freeze> freezes;
  while (!transitions.empty()) {
    const bool is_cancelled = !controls.sleep_until(transitions.begin()->first);
    Transition transition = transitions.extract(transitions.begin()).mapped();
    if (transition.frozen_at) {
      controls.set_frozen(transition.schedule_index, false);
      freezes.push_back({transition.scheduled_length, controls.get_time() - *transition.frozen_at});
      schedule_freeze(transition.schedule_index);
    } else if (!is_cancelled) {
      controls.set_frozen(transition.schedule_index, true);
      transition.frozen_at = controls.get_time();
      transitions.emplace(*transition.frozen_at + transition.scheduled_length, transition);
    }
  }
  return freezes;
}

}  // namespace firmdb::bench

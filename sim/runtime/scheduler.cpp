#include "sim/runtime/scheduler.h"

#include <algorithm>

namespace firmdb::sim {

void Scheduler::schedule_at(WallTime time, Callback callback) {
  if (free_slots_.empty()) {
    free_slots_.push_back(callbacks_.size());
    callbacks_.emplace_back();
  }
  const std::size_t slot = free_slots_.back();
  free_slots_.pop_back();
  callbacks_[slot] = std::move(callback);
  events_.push({std::max(time, now_), next_sequence_++, slot});
}

void Scheduler::run_for(Duration duration) {
  const WallTime limit = now_ + duration;
  while (run_next_event(limit)) {
  }
}

bool Scheduler::run_until(const std::function<bool()>& condition, Duration timeout) {
  const WallTime limit = now_ + timeout;
  while (!condition()) {
    if (!run_next_event(limit)) {
      return false;
    }
  }
  return true;
}

bool Scheduler::run_next_event(WallTime limit) {
  if (events_.empty() || events_.top().time > limit) {
    now_ = std::max(now_, limit);
    return false;
  }
  const Event event = events_.top();
  events_.pop();
  now_ = event.time;
  const Callback callback = std::exchange(callbacks_[event.slot], nullptr);
  free_slots_.push_back(event.slot);
  callback();
  return true;
}

}  // namespace firmdb::sim

#include "bench/simulation/simulated_thread.h"

#include <stdexcept>

#include "base/assert.h"

namespace firmdb::bench {
namespace {

WallTime to_true_time(SteadyTime time) {
  return WallTime(std::chrono::ceil<Duration>(time.time_since_epoch()));
}

}  // namespace

void SimulatedThread::schedule_task(SteadyTime time, std::function<void()> task) {
  const auto has_run = std::make_shared<bool>(false);
  scheduler_.schedule_at(to_true_time(time), [has_run, task = std::move(task)] {
    task();
    *has_run = true;
  });
  if (time <= get_steady_time()) {
    wait_outside_event([&] { return *has_run; });
  }
}

SteadyTime SimulatedThread::get_steady_time() const {
  return SteadyTime(scheduler_.get_time().time_since_epoch());
}

void SimulatedThread::sleep_until(SteadyTime time) {
  FIRMDB_ASSERT(!is_in_event_);
  is_in_event_ = true;
  scheduler_.run_for(std::max(to_true_time(time) - scheduler_.get_time(), Duration()));
  is_in_event_ = false;
}

void SimulatedThread::wait_outside_event(const std::function<bool()>& condition) {
  if (is_in_event_) {
    return;
  }
  is_in_event_ = true;
  const bool holds = scheduler_.run_until(condition, std::chrono::minutes(1));
  is_in_event_ = false;
  if (!holds) {
    throw std::runtime_error("an operation did not end within a simulated minute");
  }
}

}  // namespace firmdb::bench

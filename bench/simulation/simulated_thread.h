// Stands in for the generator's I/O threads and clock in a simulation.
#pragma once

#include "bench/driver/run_clock.h"
#include "firmdb/client.h"
#include "sim/runtime/scheduler.h"

namespace firmdb::bench {

/// The "I/O thread" is the inside of the scheduler's events, and the caller outside them may block.
/// Only this object may run the scheduler. Its steady time is the scheduler's true time.
class SimulatedThread final : public IoThread, public TimeSource {
 public:
  explicit SimulatedThread(sim::Scheduler& scheduler) : scheduler_(scheduler) {}

  /// Outside an event, a task that is due runs before the call returns.
  void schedule_task(SteadyTime time, std::function<void()> task) override;
  [[nodiscard]] SteadyTime get_steady_time() const override;
  [[nodiscard]] WallTime get_wall_time() const override { return scheduler_.get_time(); }
  void sleep_until(SteadyTime time) override;

  /// Outside an event, runs the scheduler until `condition` holds, and throws std::runtime_error
  /// after a simulated minute. Inside an event it returns at once.
  void wait_outside_event(const std::function<bool()>& condition);

 private:
  sim::Scheduler& scheduler_;
  bool is_in_event_ = false;
};

}  // namespace firmdb::bench

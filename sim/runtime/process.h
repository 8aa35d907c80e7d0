// One simulated single-threaded process: the event loop, clocks and CPU around an Actor.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/actor.h"
#include "sim/runtime/random.h"
#include "sim/runtime/scheduler.h"

namespace firmdb::sim {

/// The object persists across restarts, and must outlive the scheduler's last event.
class Process final : public BackgroundExecutor {
 public:
  using Event = std::function<void(Actor&, Instant)>;
  using WorkCounter = std::function<std::uint64_t()>;

  Process(Scheduler& scheduler, Random& random) : scheduler_(scheduler), random_(random) {}

  /// Starts polling `actor`, which must stay valid until stop(). Each increment of `work_counter`
  /// keeps the process busy for the work cost. If `is_reboot`, the monotonic clock gets a new
  /// origin.
  void start(Actor& actor, WorkCounter work_counter, bool is_reboot = true);
  /// Discards undelivered events and background work.
  void stop();

  /// Pauses nest. Events are queued while the process is paused.
  void pause() { ++pause_count_; }
  void resume();

  /// Queues `event` for the next loop iteration. Ignored if the process is stopped.
  void post_event(Event event);
  /// Calls post_event() after `delay`, unless the process stops before then.
  void post_event_after(Duration delay, Event event);
  void request_poll() { schedule_iteration(scheduler_.get_time()); }

  void submit_work(std::function<void()> work, std::function<void()> completion) override;
  void set_extra_background_delay(Duration delay) { extra_background_delay_ = delay; }

  /// `observer` is called before and after each loop iteration. It may be null.
  void set_iteration_observer(std::function<void(bool is_start)> observer) {
    iteration_observer_ = std::move(observer);
  }

  void step_wall_clock(Duration step) { wall_offset_ += step; }
  /// Adds `cost`, which may be negative, to the CPU time of one unit of work (initially 1 us).
  void add_work_cost(Duration cost) { work_cost_ += cost; }

  /// The least time between the starts of two iterations, as net::IterationPacer enforces it.
  void set_min_iteration_interval(Duration interval) { min_iteration_interval_ = interval; }

  [[nodiscard]] Instant read_clocks() const;
  /// True time plus the CPU time used so far in the current iteration.
  [[nodiscard]] WallTime get_busy_time() const;
  [[nodiscard]] bool is_started() const { return actor_ != nullptr; }
  [[nodiscard]] bool is_running() const { return is_started() && pause_count_ == 0; }

 private:
  void schedule_iteration(WallTime time);
  void run_iteration();

  Scheduler& scheduler_;
  Random& random_;
  Actor* actor_ = nullptr;
  WorkCounter work_counter_;
  std::function<void(bool is_start)> iteration_observer_;
  std::uint64_t charged_work_count_ = 0;
  Duration work_cost_ = 1us;
  Duration min_iteration_interval_{};
  std::uint64_t stop_count_ = 0;
  int pause_count_ = 0;
  Duration wall_offset_{};
  Duration extra_background_delay_{};
  /// The true time at which the monotonic clock read zero.
  WallTime boot_time_;
  std::vector<Event> pending_events_;
  std::vector<Event> current_events_;
  WallTime busy_until_;
  WallTime next_iteration_time_ = WallTime::max();
};

}  // namespace firmdb::sim

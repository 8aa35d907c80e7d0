#include "sim/runtime/process.h"

#include <algorithm>

#include "base/assert.h"

namespace firmdb::sim {
namespace {

/// CPU time of a loop iteration that does no work. It also makes a spinning actor advance the time.
constexpr Duration kIterationCost = 5us;
constexpr Duration kMaxPollInterval = 1h;

}  // namespace

void Process::start(Actor& actor, WorkCounter work_counter, bool is_reboot) {
  FIRMDB_ASSERT(!is_started());
  actor_ = &actor;
  work_counter_ = std::move(work_counter);
  charged_work_count_ = work_counter_();
  if (is_reboot) {
    boot_time_ = scheduler_.get_time() - random_.draw_duration(10s, 1000h);
  }
  request_poll();
}

void Process::stop() {
  actor_ = nullptr;
  ++stop_count_;
  pending_events_.clear();
  next_iteration_time_ = WallTime::max();
}

void Process::resume() {
  FIRMDB_ASSERT(pause_count_ > 0);
  --pause_count_;
  request_poll();
}

void Process::post_event(Event event) {
  if (is_started()) {
    pending_events_.push_back(std::move(event));
    request_poll();
  }
}

void Process::post_event_after(Duration delay, Event event) {
  scheduler_.schedule_after(delay, [this, stop_count = stop_count_, event = std::move(event)] {
    if (stop_count == stop_count_) {
      post_event(event);
    }
  });
}

void Process::submit_work(std::function<void()> work, std::function<void()> completion) {
  post_event_after(random_.draw_duration(100us, 2ms) + extra_background_delay_,
                   [work = std::move(work), completion = std::move(completion)](Actor&, Instant) {
                     work();
                     completion();
                   });
}

Instant Process::read_clocks() const {
  const WallTime now = scheduler_.get_time();
  return {MonotonicTime(now - boot_time_), now + wall_offset_};
}

WallTime Process::get_busy_time() const {
  const std::uint64_t work_count = is_started() ? work_counter_() - charged_work_count_ : 0;
  return scheduler_.get_time() + work_cost_ * static_cast<std::int64_t>(work_count);
}

void Process::schedule_iteration(WallTime time) {
  time = std::max({time, busy_until_, scheduler_.get_time()});
  if (!is_running() || time >= next_iteration_time_) {
    return;
  }
  next_iteration_time_ = time;
  scheduler_.schedule_at(time, [this, time] {
    if (time == next_iteration_time_) {
      run_iteration();
    }
  });
}

void Process::run_iteration() {
  if (!is_running()) {
    next_iteration_time_ = WallTime::max();
    return;
  }
  const Instant now = read_clocks();
  if (iteration_observer_) {
    iteration_observer_(true);
  }
  current_events_.swap(pending_events_);
  for (const Event& event : current_events_) {
    event(*actor_, now);
  }
  current_events_.clear();
  const MonotonicTime poll_time =
      std::clamp(actor_->poll(now), now.monotonic, now.monotonic + kMaxPollInterval);
  if (iteration_observer_) {
    iteration_observer_(false);
  }

  busy_until_ =
      std::max(get_busy_time() + kIterationCost, scheduler_.get_time() + min_iteration_interval_);
  charged_work_count_ = work_counter_();
  next_iteration_time_ = WallTime::max();
  schedule_iteration(pending_events_.empty() ? boot_time_ + poll_time.time_since_epoch()
                                             : busy_until_);
}

}  // namespace firmdb::sim

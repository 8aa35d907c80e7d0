#include "site/step_tracker.h"

#include <utility>

namespace firmdb::site {
namespace {

/// A follower can apply the leader's record of a step before it measures that step itself. It
/// adopts a logged offset only after this delay, so that it counts the step once.
constexpr Duration kAdoptionDelay = std::chrono::milliseconds(500);
/// A replica that was stalled measures a step once its peers have answered new clock probes.
constexpr Duration kMaxMeasurementDelay = std::chrono::seconds(2);

}  // namespace

Duration StepTracker::observe_time(Instant now, Duration logged_offset, Duration tolerance) {
  if (!clock_base_) [[unlikely]] {
    first_observed_at_ = now.wall;
  }
  const Duration base = now.wall.time_since_epoch() - now.monotonic.time_since_epoch();
  const Duration step = base - std::exchange(clock_base_, base).value_or(base);
  if (logged_offset > offset_) [[unlikely]] {
    if (std::exchange(logged_offset_, logged_offset) != logged_offset) {
      logged_offset_changed_at_ = now.monotonic;
    } else if (now.monotonic > logged_offset_changed_at_ + kAdoptionDelay) {
      adopt_offset(logged_offset, now.wall, tolerance);
    }
  }
  if (std::chrono::abs(step) <= tolerance) [[likely]] {
    return {};
  }
  if (step < Duration()) {
    last_step_ = -step;
    last_forward_step_.reset();
    raise_offset(offset_ - step, now.wall);
  } else {
    last_forward_step_ = {now.wall - step, step};
    const Duration adopted_step =
        now.monotonic < expected_step_deadline_ ? std::min(step, expected_step_) : Duration();
    expected_step_ -= adopted_step;
    add_forward_step(step - adopted_step, now.wall);
  }
  return step;
}

void StepTracker::adopt_log(Instant now, Duration logged_offset, WallTime logged_time,
                            Duration tolerance) {
  // Each replica measures a step a little differently.
  const Duration measured_offset = std::exchange(offset_, std::min(offset_, logged_offset));
  if (measured_offset > logged_offset + tolerance) {
    raise_offset(measured_offset, now.wall);
  } else {
    adopt_offset(logged_offset, now.wall, tolerance);
  }
  step_margin_ = {};
  if (const Duration lag = logged_time - to_steady_time(now.wall); lag > tolerance) {
    // The step that no replica saw is `lag` plus the unknown time since the last entry. Too large
    // an offset only expires readings and client ids early, so that time is estimated generously.
    const Duration margin = std::min(lag, kMaxTimeout);
    raise_offset(offset_ + lag + margin, now.wall);
    add_forward_step(margin, now.wall);
    step_margin_ = margin;
    expected_step_ = std::max(expected_step_ - lag, Duration());
  }
  // Invariant: steady time less the forward offset never falls, so no hold-off starts again.
  const Duration unlogged_time = last_forward_step_time_ - logged_time;
  unlogged_forward_offset_ =
      unlogged_time > tolerance ? std::min(unlogged_time, get_pending_forward_sum()) : Duration();
  is_continuous_ = was_continuous_ = true;
}

bool StepTracker::check_missed_forward_step(Duration logged_sum, Duration tolerance) {
  if (!was_continuous_) {
    return false;
  }
  // A step and its correction that are both logged leave nothing to measure, so this replica adopts
  // them at once. Until then it would count as discontinuous, and expire the readings if it led.
  if (const Duration missed_step = logged_offset_ - offset_;
      missed_step > tolerance && unmeasured_forward_sum_ &&
      logged_sum - get_forward_offset() >= missed_step - tolerance) [[unlikely]] {
    adopt_offset(logged_offset_,
                 WallTime(logged_offset_changed_at_.time_since_epoch() + *clock_base_), tolerance);
  }
  const Duration unmeasured_sum = logged_sum - forward_step_sum_;
  const Duration growth = unmeasured_sum - unmeasured_forward_sum_.value_or(unmeasured_sum);
  // Each replica measures a step a little differently, and before or after it is logged.
  if (std::chrono::abs(growth) <= tolerance) {
    unmeasured_forward_sum_ = unmeasured_sum;
  }
  return growth > tolerance;
}

void StepTracker::adopt_missed_forward_step(Duration logged_sum, MonotonicTime now) {
  expected_step_ = logged_sum - get_forward_offset();
  expected_step_deadline_ = now + kMaxMeasurementDelay;
  unmeasured_forward_sum_ = logged_sum - forward_step_sum_;
}

// Invariant: no step is logged twice, although the replicas measure it at different times. Another
// replica would take the second record for a step that it has missed.
void StepTracker::adopt_forward_offset(Duration logged_sum) {
  Duration unlogged_sum = unlogged_forward_offset_;
  if (unmeasured_forward_sum_) {
    unlogged_sum =
        std::min(unlogged_sum, std::max(get_forward_offset() - logged_sum, step_margin_));
  }
  unmeasured_forward_sum_ = logged_sum + unlogged_sum - forward_step_sum_;
}

void StepTracker::adopt_offset(Duration logged_offset, WallTime site_time, Duration tolerance) {
  const Duration missed_step = logged_offset - offset_;
  raise_offset(logged_offset, site_time);
  // A running replica misses a backward step only together with its correction.
  if (was_continuous_ && missed_step > tolerance) {
    add_forward_step(missed_step, site_time);
  }
}

void StepTracker::add_forward_step(Duration step, WallTime site_time) {
  forward_step_sum_ += step;
  last_forward_step_time_ = to_steady_time(site_time);
}

void StepTracker::raise_offset(Duration offset, WallTime site_time) {
  if (offset > offset_) {
    offset_ = offset;
    last_step_time_ = to_steady_time(site_time);
  }
}

}  // namespace firmdb::site

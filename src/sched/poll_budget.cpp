#include "sched/poll_budget.h"

#include <algorithm>

namespace firmdb::sched {
namespace {

using Microseconds = std::chrono::duration<double, std::micro>;

constexpr Duration kMaxTaskTime = std::chrono::microseconds(500);
/// Longer than the default heartbeat interval, which bounds a leader's idle time.
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(3);

/// The estimate includes this much work at a fast CPU's cost. That takes over when the samples have
/// decayed, so an outdated cost cannot keep a thread idle.
constexpr double kPriorWorkCount = 192;
constexpr double kPriorCostUs = 3;
/// A sample counts as at most this multiple of the estimate, so that one stall barely moves it.
constexpr double kMaxSampleFactor = 4;
/// Samples decay with these time constants, while the thread is busy and while it is not.
constexpr double kBusyDecayUs = 32'000;
constexpr double kIdleDecayUs = 128'000;

}  // namespace

void PollBudget::measure_cost(Duration interval, std::uint64_t work_count) {
  auto time_us = static_cast<double>(interval.count());
  const auto count = static_cast<double>(work_count);
  if (is_busy_) {
    time_us = std::min(time_us, kMaxSampleFactor * count * Microseconds(get_work_cost()).count());
    busy_time_us_ += time_us;
    busy_work_count_ += count;
  }
  const double decay = 1 / (1 + (time_us / (is_busy_ ? kBusyDecayUs : kIdleDecayUs)));
  busy_time_us_ *= decay;
  busy_work_count_ *= decay;
}

std::chrono::nanoseconds PollBudget::get_work_cost() const {
  return std::chrono::ceil<std::chrono::nanoseconds>(
      Microseconds(busy_time_us_ + (kPriorWorkCount * kPriorCostUs)) /
      (busy_work_count_ + kPriorWorkCount));
}

double PollBudget::get_slack() const { return std::max(1 - (busy_time_us_ / kBusyDecayUs), 0.0); }

std::uint64_t PollBudget::begin_poll(MonotonicTime now, std::uint64_t work_count) {
  measure_cost(now - last_poll_at_, work_count - last_work_count_);
  const bool is_late = now - last_poll_at_ > kMaxPollInterval;
  if (is_late || (is_saturated_ && now > last_poll_at_)) {
    const std::uint64_t affordable_count =
        kMaxTaskTime * (work_count - last_work_count_) / (now - last_poll_at_);
    // After a late poll the limit falls at once, and otherwise gradually. If the thread was only
    // descheduled, the next saturated poll restores it.
    const std::uint64_t min_count = is_late ? 1 : work_limit_ - (work_limit_ / 4);
    work_limit_ = std::clamp(affordable_count, min_count, kMaxWorkCount);
  }
  last_poll_at_ = now;
  last_work_count_ = work_count;
  return work_limit_;
}

}  // namespace firmdb::sched

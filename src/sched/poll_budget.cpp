#include "sched/poll_budget.h"

#include <algorithm>

namespace firmdb::sched {
namespace {

constexpr Duration kMaxTaskTime = std::chrono::microseconds(500);
/// Longer than the default heartbeat interval, which bounds a leader's idle time.
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(3);

}  // namespace

std::uint64_t PollBudget::begin_poll(MonotonicTime now, std::uint64_t work_count) {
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

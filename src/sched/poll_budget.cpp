#include "sched/poll_budget.h"

#include <algorithm>

namespace firmdb::sched {
namespace {

constexpr Duration kMaxTaskTime = std::chrono::microseconds(500);

}  // namespace

std::uint64_t PollBudget::begin_poll(MonotonicTime now, std::uint64_t work_count) {
  if (is_saturated_ && now > last_poll_at_) {
    const std::uint64_t affordable_count =
        kMaxTaskTime * (work_count - last_work_count_) / (now - last_poll_at_);
    // The limit falls gradually, because one slow poll may have been descheduled.
    work_limit_ = std::clamp(affordable_count, work_limit_ - (work_limit_ / 4), kMaxWorkCount);
  }
  last_poll_at_ = now;
  last_work_count_ = work_count;
  return work_limit_;
}

}  // namespace firmdb::sched

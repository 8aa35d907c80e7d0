#include "sched/credit_pool.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace firmdb::sched {
namespace {

/// A ready task shows that the thread is behind, whatever the estimate says.
constexpr std::size_t kCreditsPerTask = 8;
constexpr double kTopClassFactor = 2;
/// The share of the lower classes' credits that a full CPU shortage removes. With 0.6,
/// overload.toml serves three times as much of its second class, but its top class then waits for
/// CPUs and answers are late: journal/credits.md.
constexpr double kShortageFactor = 0.9;
constexpr int kMinCreditCount = 32;
/// Light load shows nothing about the CPUs that a burst would find. So for this long after a
/// shortage, the limit only approaches twice the credits in use, with the time constant below.
constexpr Duration kSlowStartDuration = std::chrono::minutes(1);
constexpr std::chrono::duration<double> kSlowStartTime = std::chrono::milliseconds(100);
constexpr double kMinSlowStartShortage = 0.1;

}  // namespace

void CreditPool::update_limits(MonotonicTime now, const Load& load) {
  for (std::uint32_t count = 0; count < kLifetimeEpochs && now >= epoch_end_; ++count) {
    epoch_end_ += kEpochLength;
    const Counts returned = std::exchange(epoch_counts_[++epoch_ % kLifetimeEpochs], {});
    std::ranges::transform(held_counts_, returned, held_counts_.begin(), std::minus());
  }
  if (now >= epoch_end_) {
    epoch_end_ = now + kEpochLength;
  }
  credit_time_ = std::min<std::chrono::nanoseconds>(kWorkPerCredit * load.work_cost,
                                                    kLifetime / kMinCreditCount);
  const auto count = static_cast<double>(kLifetime / credit_time_);
  top_limit_ = static_cast<std::size_t>(kTopClassFactor * count);
  // A thread that keeps up shows that its transactions cost less than the estimate.
  const double limit = count * std::lerp(1 + load.slack, 1 - kShortageFactor, load.cpu_shortage);
  if (load.cpu_shortage > kMinSlowStartShortage) {
    slow_start_end_ = now + kSlowStartDuration;
  }
  const double weight = std::min(1.0, (now - std::exchange(updated_at_, now)) / kSlowStartTime);
  const double window = std::lerp(window_, 2.0 * count_held_credits(0), weight);
  window_ = now < slow_start_end_ ? std::min(limit, std::max(window, (1 - kShortageFactor) * count))
                                  : limit;
  lower_limit_ = static_cast<std::size_t>(window_);
}

Credits CreditPool::take_credits(Criticality criticality, std::size_t count) {
  const Credits credits{
      epoch_, static_cast<std::uint16_t>(std::min<std::size_t>(count, UINT16_MAX)), criticality};
  held_counts_.at(criticality) += credits.count;
  epoch_counts_[epoch_ % kLifetimeEpochs][criticality] += credits.count;
  return credits;
}

void CreditPool::release_credits(Credits& credits) {
  if (is_held(credits)) {
    held_counts_[credits.criticality] -= credits.count;
    epoch_counts_[credits.epoch % kLifetimeEpochs][credits.criticality] -= credits.count;
  }
  credits.count = 0;
}

bool CreditPool::has_free_credit(Criticality criticality, bool is_top,
                                 std::size_t task_count) const {
  return count_held_credits(criticality) + (kCreditsPerTask * task_count) <
         (is_top ? top_limit_ : lower_limit_);
}

std::size_t CreditPool::count_held_credits(Criticality min_criticality) const {
  return std::reduce(held_counts_.begin() + min_criticality, held_counts_.end());
}

}  // namespace firmdb::sched

#include "client/request_window.h"

#include <cmath>

#include "sched/load_policy.h"

namespace firmdb::client {
namespace {

/// The limit grows with time and not with answers, because a request that waits for a lock or a
/// stalled site costs its home nothing. With the offset, a limit of 0 reaches 1 after 4.4 ms.
constexpr Duration kDoublingTime = std::chrono::milliseconds(50);
constexpr double kLimitOffset = 16;
/// By then the limit exceeds any number of outstanding requests that a leader could serve.
constexpr Duration kLimitLifetime = 12 * kDoublingTime;

}  // namespace

bool RequestWindow::is_full(MonotonicTime now) const {
  if (now >= reduced_at_ + kLimitLifetime) {
    return false;
  }
  const double growth = std::exp2(1.0 * (now - reduced_at_) / kDoublingTime);
  return static_cast<double>(held_count_ + 1) + kLimitOffset >
         (static_cast<double>(reduced_limit_) + kLimitOffset) * growth;
}

bool RequestWindow::try_take_slot(MonotonicTime now) {
  if (is_full(now)) {
    return false;
  }
  ++held_count_;
  return true;
}

void RequestWindow::reduce_limit(std::size_t excess_count, MonotonicTime now) {
  reduced_limit_ = held_count_ - std::min(excess_count, held_count_);
  reduced_at_ = now;
}

TransactionId RequestWindow::take_next_waiter(MonotonicTime now) {
  const bool is_overdue = now - waiters_.front().queued_at > sched::kMaxQueueDelay;
  const TransactionId id = (is_overdue ? waiters_.back() : waiters_.front()).id;
  if (is_overdue) {
    waiters_.pop_back();
  } else {
    waiters_.pop_front();
  }
  return id;
}

}  // namespace firmdb::client

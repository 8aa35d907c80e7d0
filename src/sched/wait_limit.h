// Bounds a first-in, first-out queue by its delay. A burst may wait as long as it can afford, but a
// lasting overload would make every item that late.
#pragma once

#include "base/actor.h"
#include "sched/load_policy.h"

namespace firmdb::sched {

/// A client that backs off must leave a queue, or less critical work would start in its gaps.
inline constexpr Duration kMinReportedWait = kMaxQueueDelay / 2;

class WaitLimit {
 public:
  /// True for a while after a refusal. No item can afford more than kMaxQueueDelay then.
  [[nodiscard]] bool is_overloaded(MonotonicTime now) const { return now < overloaded_until_; }
  /// Whether an item that has waited for `wait` and can afford `max_wait` is refused.
  bool try_refuse_item(Duration wait, Duration max_wait, MonotonicTime now) {
    if (wait < (is_overloaded(now) ? std::min(max_wait, kMaxQueueDelay) : max_wait)) {
      return false;
    }
    record_refusal(now);
    return true;
  }
  void record_refusal(MonotonicTime now) { overloaded_until_ = now + kOverloadHoldTime; }

 private:
  /// In this time, a client's limit grows enough to exceed a lasting bottleneck again.
  static constexpr Duration kOverloadHoldTime = std::chrono::milliseconds(200);

  MonotonicTime overloaded_until_ = MonotonicTime::min();
};

}  // namespace firmdb::sched

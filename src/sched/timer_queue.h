// Timers with a resolution of 256 us. A timer cannot be cancelled: its handler checks whether it
// still applies.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "base/actor.h"

namespace firmdb::sched {

/// Most transactions end within this time. A timer that is capped to it, and set again if it is
/// still needed, joins the latest bucket, which is in the cache.
inline constexpr Duration kTypicalLifetime = std::chrono::milliseconds(64);

template <typename Payload>
class TimerQueue {
 public:
  void add_timer(MonotonicTime time, Payload payload) {
    constexpr std::int64_t kResolutionMaskMicroseconds = 255;
    const Duration rounded_up(time.time_since_epoch().count() | kResolutionMaskMicroseconds);
    buckets_[MonotonicTime(rounded_up)].push_back(std::move(payload));
  }

  /// Calls `handle(payload)` for due timers in time order, stopping after about `max_count`.
  template <typename Handler>
  void run_due_timers(MonotonicTime now, Handler handle, std::size_t max_count = 1024) {
    for (std::size_t count = 0; count < max_count && get_next_time() <= now;) {
      std::vector<Payload> payloads = std::move(buckets_.begin()->second);
      buckets_.erase(buckets_.begin());
      count += payloads.size();
      for (Payload& payload : payloads) {
        handle(payload);
      }
    }
  }

  [[nodiscard]] MonotonicTime get_next_time() const {
    return buckets_.empty() ? MonotonicTime::max() : buckets_.begin()->first;
  }

 private:
  absl::btree_map<MonotonicTime, std::vector<Payload>> buckets_;
};

}  // namespace firmdb::sched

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
    std::vector<Payload>& bucket = buckets_[MonotonicTime(rounded_up)];
    if (bucket.empty() && !spare_buckets_.empty()) {
      bucket = std::move(spare_buckets_.back());
      spare_buckets_.pop_back();
    }
    bucket.push_back(std::move(payload));
    next_time_ = std::min(next_time_, MonotonicTime(rounded_up));
  }

  /// Calls `handle(payload)` for due timers in time order, stopping after about `max_count`.
  template <typename Handler>
  void run_due_timers(MonotonicTime now, Handler handle, std::size_t max_count = 1024) {
    for (std::size_t count = 0; count < max_count && get_next_time() <= now;) {
      std::vector<Payload> payloads = std::move(buckets_.begin()->second);
      buckets_.erase(buckets_.begin());
      next_time_ = buckets_.empty() ? MonotonicTime::max() : buckets_.begin()->first;
      count += payloads.size();
      for (Payload& payload : payloads) {
        handle(payload);
      }
      if (spare_buckets_.size() < kMaxSpareCount && payloads.capacity() <= kMaxSpareCapacity) {
        payloads.clear();
        spare_buckets_.push_back(std::move(payloads));
      }
    }
  }

  [[nodiscard]] MonotonicTime get_next_time() const { return next_time_; }

 private:
  static constexpr std::size_t kMaxSpareCount = 16;
  static constexpr std::size_t kMaxSpareCapacity = 256;

  /// The first key of `buckets_`. Each poll asks every queue, whose tree is not in the cache.
  MonotonicTime next_time_ = MonotonicTime::max();
  std::vector<std::vector<Payload>> spare_buckets_;
  absl::btree_map<MonotonicTime, std::vector<Payload>> buckets_;
};

}  // namespace firmdb::sched

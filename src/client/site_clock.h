// Estimates a site's clock against the local monotonic clock, so the local wall clock is not used.
#pragma once

#include <atomic>
#include <optional>

#include "base/actor.h"

namespace firmdb::client {

/// One thread adds samples; any thread may read.
class SiteClock {
 public:
  /// The site's steady time was `steady_time` at some point between `sent_at` and `received_at`.
  void add_sample(MonotonicTime sent_at, WallTime steady_time, MonotonicTime received_at);
  /// See protocol::LeaderInfo.
  void set_step_offset(Duration offset) { step_offset_.store(offset, std::memory_order_relaxed); }
  [[nodiscard]] bool has_sample() const {
    return offset_.load(std::memory_order_relaxed) != kUnknownOffset;
  }
  /// These return nullopt before the first sample.
  [[nodiscard]] std::optional<WallTime> get_steady_time(MonotonicTime time) const;
  [[nodiscard]] std::optional<WallTime> get_site_time(MonotonicTime time) const;

 private:
  static constexpr Duration kUnknownOffset = Duration::min();

  std::atomic<Duration> offset_{kUnknownOffset};
  std::atomic<Duration> step_offset_{};
  /// The width of the interval around `offset_`, as of `sampled_at_`.
  Duration uncertainty_{};
  MonotonicTime sampled_at_;
  MonotonicTime newest_sent_at_ = MonotonicTime::min();
};

}  // namespace firmdb::client

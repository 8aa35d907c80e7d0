// Separates the base delay of a link or a log from the queueing and stalls that add to it.
#pragma once

#include <algorithm>
#include <array>

#include "base/actor.h"

namespace firmdb::site {

/// The least sample of the last 60 to 80 ms, or of the last four if they are further apart. A stall
/// or a burst is shorter than that, unlike a slower link or disk.
class RecentMinimum {
 public:
  void add_sample(Duration sample, MonotonicTime now) {
    if (now >= interval_end_) {
      interval_end_ = now + kInterval;
      std::shift_right(minima_.begin(), minima_.end(), 1);
      minima_.front() = sample;
    }
    minima_.front() = std::min(minima_.front(), sample);
  }

  /// Duration::max() before the first sample.
  [[nodiscard]] Duration get_minimum() const { return std::ranges::min(minima_); }

 private:
  static constexpr Duration kInterval = std::chrono::milliseconds(20);

  MonotonicTime interval_end_;
  std::array<Duration, 4> minima_{Duration::max(), Duration::max(), Duration::max(),
                                  Duration::max()};
};

class PathDelay {
 public:
  void add_sample(Duration delay, MonotonicTime now) {
    if (now >= window_end_) {
      window_end_ = now + kWindow;
      previous_minimum_ = std::exchange(minimum_, delay);
    }
    minimum_ = std::min(minimum_, delay);
    recent_delay_.add_sample(delay, now);
    if (delay - get_base_delay() > kMinQueueDelay) {
      congested_until_ = now + kCongestionHoldTime;
    }
  }

  /// The least sample of the last one or two seconds; Duration::max() before the first.
  [[nodiscard]] Duration get_base_delay() const { return std::min(minimum_, previous_minimum_); }
  /// The same, unless each of the last samples exceeds it by more than a queue and `stall_time`.
  /// The path has then become slower, and this is the least of those samples.
  [[nodiscard]] Duration get_lasting_delay(Duration stall_time) const {
    const Duration latest = recent_delay_.get_minimum();
    return latest - kMinQueueDelay - stall_time > get_base_delay() ? latest : get_base_delay();
  }
  [[nodiscard]] bool is_congested(MonotonicTime now) const { return now < congested_until_; }

 private:
  static constexpr Duration kWindow = std::chrono::seconds(1);
  static constexpr Duration kMinQueueDelay = std::chrono::milliseconds(3);
  static constexpr Duration kCongestionHoldTime = std::chrono::milliseconds(100);

  MonotonicTime window_end_;
  Duration minimum_ = Duration::max();
  Duration previous_minimum_ = Duration::max();
  RecentMinimum recent_delay_;
  MonotonicTime congested_until_;
};

}  // namespace firmdb::site

// Separates the base delay of a link or a log from the queueing and stalls that add to it.
#pragma once

#include <algorithm>
#include <array>

#include "base/actor.h"

namespace firmdb::site {

class PathDelay {
 public:
  void add_sample(Duration delay, MonotonicTime now) {
    if (now >= window_end_) {
      window_end_ = now + kWindow;
      previous_minimum_ = std::exchange(minimum_, delay);
    }
    minimum_ = std::min(minimum_, delay);
    latest_samples_[sample_count_++ % latest_samples_.size()] = delay;
    if (delay - get_base_delay() > kMinQueueDelay) {
      congested_until_ = now + kCongestionHoldTime;
    }
  }

  /// The least sample of the last one or two seconds; Duration::max() before the first.
  [[nodiscard]] Duration get_base_delay() const { return std::min(minimum_, previous_minimum_); }
  /// The same, unless each of the last samples exceeds it by more than a queue and `stall_time`.
  /// The path has then become slower, and this is the least of those samples.
  [[nodiscard]] Duration get_lasting_delay(Duration stall_time) const {
    const Duration latest = std::ranges::min(latest_samples_);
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
  std::array<Duration, 4> latest_samples_{};
  std::size_t sample_count_ = 0;
  MonotonicTime congested_until_;
};

}  // namespace firmdb::site

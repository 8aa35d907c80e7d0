// Separates a path's round trip from the queueing that temporarily adds to it.
#pragma once

#include <algorithm>

#include "base/actor.h"

namespace firmdb::site {

class PathDelay {
 public:
  void add_round_trip(Duration round_trip, MonotonicTime now) {
    if (now >= window_end_) {
      window_end_ = now + kWindow;
      previous_minimum_ = std::exchange(minimum_, round_trip);
    }
    minimum_ = std::min(minimum_, round_trip);
    if (round_trip - get_min_round_trip() > kMinQueueDelay) {
      congested_until_ = now + kCongestionHoldTime;
    }
  }

  /// The least round trip of the last one or two seconds; Duration::max() before the first.
  [[nodiscard]] Duration get_min_round_trip() const {
    return std::min(minimum_, previous_minimum_);
  }
  [[nodiscard]] bool is_congested(MonotonicTime now) const { return now < congested_until_; }

 private:
  static constexpr Duration kWindow = std::chrono::seconds(1);
  static constexpr Duration kMinQueueDelay = std::chrono::milliseconds(3);
  static constexpr Duration kCongestionHoldTime = std::chrono::milliseconds(100);

  MonotonicTime window_end_;
  Duration minimum_ = Duration::max();
  Duration previous_minimum_ = Duration::max();
  MonotonicTime congested_until_;
};

}  // namespace firmdb::site

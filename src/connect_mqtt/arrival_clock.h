// Dates the messages of one connection. Not thread-safe.
//
// Invariant: a message is dated at most kResolution after it reached the socket, also if the
// process was paused. The kernel's receive times cannot do that: TCP merges the queued segments,
// and keeps the time of the last.
#pragma once

#include <algorithm>
#include <chrono>

#include "firmdb/types.h"

namespace firmdb::connect::mqtt {

class ArrivalClock {
 public:
  using Clock = std::chrono::steady_clock;

  /// An idle socket must be checked this often.
  static constexpr std::chrono::milliseconds kResolution{10};

  /// The socket was empty at or after `time`.
  void record_empty_socket(Clock::time_point time) { empty_at_ = time; }

  /// How long the next message may have waited, beyond kResolution.
  [[nodiscard]] Duration get_backlog_age(Clock::time_point now) const {
    return std::max(Duration(), std::chrono::ceil<Duration>(now - empty_at_) - kResolution);
  }

  /// The times ascend unless the wall clock steps back, since a site ignores an older sample.
  WallTime assign_arrival_time(Clock::time_point now, WallTime wall_time) {
    const WallTime arrived_at = wall_time - get_backlog_age(now);
    last_time_ =
        last_time_ > wall_time ? arrived_at : std::max(arrived_at, last_time_ + Duration(1));
    return last_time_;
  }

 private:
  Clock::time_point empty_at_ = Clock::now();
  WallTime last_time_;
};

}  // namespace firmdb::connect::mqtt

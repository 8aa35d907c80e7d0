// The recent stalls of this process that were long enough to depose it as a leader.
#pragma once

#include <algorithm>
#include <array>

#include "base/actor.h"

namespace firmdb::replication {

class StallHistory {
 public:
  void add_stall(Duration length, MonotonicTime now) {
    stalls_[stall_count_++ % stalls_.size()] = {now + kLifetime, length};
  }

  /// The longest recent stall, or 0 unless there are two, because one predicts no other.
  [[nodiscard]] Duration get_recurring_length(MonotonicTime now) const {
    Duration longest{};
    int recent_count = 0;
    for (const Stall& stall : stalls_) {
      if (now < stall.expires_at) {
        longest = std::max(longest, stall.length);
        ++recent_count;
      }
    }
    return recent_count >= 2 ? longest : Duration();
  }

 private:
  static constexpr Duration kLifetime = std::chrono::seconds(10);

  struct Stall {
    MonotonicTime expires_at = MonotonicTime::min();
    Duration length{};
  };

  std::array<Stall, 16> stalls_{};
  std::size_t stall_count_ = 0;
};

}  // namespace firmdb::replication

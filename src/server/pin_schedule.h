// Decides when a shard's thread is confined to its leader CPU.
#pragma once

#include <algorithm>

#include "base/actor.h"

namespace firmdb::server {

class PinSchedule {
 public:
  void set_leader(bool is_leader, MonotonicTime now) {
    pin_time_ = is_leader ? now + kElectionDelay : MonotonicTime::max();
  }

  /// Suspends a pin that is in force, with exponential backoff, because another program uses the
  /// CPU.
  void record_contention(MonotonicTime now) {
    if (should_pin(now)) {
      const bool is_repeated = now - pin_time_ < kBackoffResetTime;
      backoff_ = std::clamp(is_repeated ? 2 * backoff_ : Duration(), kMinBackoff, kMaxBackoff);
      pin_time_ = now + backoff_;
    }
  }

  [[nodiscard]] bool should_pin(MonotonicTime now) const { return now >= pin_time_; }

 private:
  /// The cause of an election may be that the leader's CPU is stalled.
  static constexpr Duration kElectionDelay = std::chrono::milliseconds(30);
  static constexpr Duration kMinBackoff = std::chrono::milliseconds(500);
  static constexpr Duration kMaxBackoff = std::chrono::minutes(10);
  static constexpr Duration kBackoffResetTime = std::chrono::minutes(1);

  MonotonicTime pin_time_ = MonotonicTime::max();
  Duration backoff_{};
};

}  // namespace firmdb::server

// Decides when a shard's thread is confined to its leader CPU.
#pragma once

#include <algorithm>

#include "base/actor.h"

namespace firmdb::server {

class PinSchedule {
 public:
  void set_leader(bool is_leader, MonotonicTime now) {
    pin_time_ = is_leader ? now + kElectionDelay : MonotonicTime::max();
    election_delay_end_ = is_leader ? pin_time_ : now;
  }

  /// A new leader is pinned before the end of its delay once its CPU is known to be idle.
  [[nodiscard]] bool awaits_idle_cpu(MonotonicTime now) const { return now < election_delay_end_; }
  void record_idle_cpu(MonotonicTime now) { pin_time_ = election_delay_end_ = now; }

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
  /// The cause of an election may be that the leader's CPU is stalled or occupied.
  static constexpr Duration kElectionDelay = std::chrono::milliseconds(200);
  static constexpr Duration kMinBackoff = std::chrono::milliseconds(500);
  static constexpr Duration kMaxBackoff = std::chrono::minutes(10);
  static constexpr Duration kBackoffResetTime = std::chrono::minutes(1);

  MonotonicTime pin_time_ = MonotonicTime::max();
  MonotonicTime election_delay_end_;
  Duration backoff_{};
};

}  // namespace firmdb::server

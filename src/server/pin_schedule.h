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

  /// Suspends a pin that is in force, with exponential backoff, once its CPU has been contended for
  /// kMinContentionTime. A leader that left after a brief wait would wait more on the other CPUs.
  void record_contention(MonotonicTime now) {
    if (now > std::exchange(last_contention_at_, now) + kMaxContentionGap || !should_pin(now)) {
      contended_since_ = now;
    }
    if (now - contended_since_ >= kMinContentionTime) {
      const bool is_repeated = now - pin_time_ < kBackoffResetTime;
      backoff_ = std::clamp(is_repeated ? 2 * backoff_ : Duration(), kMinBackoff, kMaxBackoff);
      pin_time_ = now + backoff_;
    }
  }

  [[nodiscard]] bool is_pin_suspended(MonotonicTime now) const {
    return pin_time_ != MonotonicTime::max() && !should_pin(now) && !awaits_idle_cpu(now);
  }
  [[nodiscard]] bool should_pin(MonotonicTime now) const { return now >= pin_time_; }

 private:
  /// The cause of an election may be that the leader's CPU is stalled or occupied.
  static constexpr Duration kElectionDelay = std::chrono::milliseconds(200);
  static constexpr Duration kMinContentionTime = std::chrono::milliseconds(150);
  static constexpr Duration kMaxContentionGap = std::chrono::milliseconds(50);
  static constexpr Duration kMinBackoff = std::chrono::milliseconds(500);
  static constexpr Duration kMaxBackoff = std::chrono::minutes(10);
  static constexpr Duration kBackoffResetTime = std::chrono::minutes(1);

  MonotonicTime pin_time_ = MonotonicTime::max();
  MonotonicTime election_delay_end_;
  Duration backoff_{};
  MonotonicTime contended_since_;
  MonotonicTime last_contention_at_;
};

}  // namespace firmdb::server

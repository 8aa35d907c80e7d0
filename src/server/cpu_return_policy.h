// Decides when a leader's thread returns to its own CPU. The kernel moves the thread to its second
// CPU, which followers share, and may never move it back if it does not sleep.
#pragma once

#include <algorithm>
#include <optional>

#include "base/actor.h"

namespace firmdb::server {

class CpuReturnPolicy {
 public:
  void record_own_cpu() { wait_at_arrival_.reset(); }
  /// For a thread on another CPU. `wait_time` is its total time in run queues.
  bool should_return(Duration wait_time) {
    wait_at_arrival_ = wait_at_arrival_.value_or(wait_time);
    return wait_time - *wait_at_arrival_ >= min_wait_time_;
  }
  /// A long `move_time` means that the own CPU is occupied. The next return first waits as long, so
  /// that returns at most double the time that the thread waits.
  void record_return(Duration move_time) {
    record_own_cpu();
    min_wait_time_ = std::max(move_time, kMinWaitTime);
  }

 private:
  static constexpr Duration kMinWaitTime = std::chrono::microseconds(500);

  std::optional<Duration> wait_at_arrival_;
  Duration min_wait_time_ = kMinWaitTime;
};

}  // namespace firmdb::server

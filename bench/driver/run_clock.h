// The generator's clock, which no injected fault touches. Immutable and thread-safe.
#pragma once

#include <chrono>
#include <thread>

#include "firmdb/types.h"

namespace firmdb::bench {

/// Times are offsets from `epoch`, the end of warm-up. The wall clock is read once, at
/// construction; after that the monotonic clock is used.
class RunClock {
 public:
  explicit RunClock(WallTime epoch)
      : epoch_(epoch),
        steady_epoch_(std::chrono::steady_clock::now() +
                      (epoch - std::chrono::system_clock::now())) {}

  [[nodiscard]] WallTime get_epoch() const { return epoch_; }
  [[nodiscard]] Duration get_time() const {
    return std::chrono::floor<Duration>(std::chrono::steady_clock::now() - steady_epoch_);
  }
  [[nodiscard]] std::chrono::steady_clock::time_point to_steady_time(Duration time) const {
    return steady_epoch_ + time;
  }
  void sleep_until(Duration time) const { std::this_thread::sleep_until(to_steady_time(time)); }

 private:
  WallTime epoch_;
  std::chrono::steady_clock::time_point steady_epoch_;
};

}  // namespace firmdb::bench

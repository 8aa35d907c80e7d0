// The generator's clock, which no injected fault touches. Immutable and thread-safe.
#pragma once

#include <chrono>
#include <thread>

#include "firmdb/types.h"

namespace firmdb::bench {

using SteadyTime = std::chrono::steady_clock::time_point;

/// The machine's clocks. A simulation overrides them.
class TimeSource {
 public:
  virtual ~TimeSource() = default;

  static TimeSource& get_machine_source() {
    static TimeSource source;
    return source;
  }

  [[nodiscard]] virtual SteadyTime get_steady_time() const {
    return std::chrono::steady_clock::now();
  }
  [[nodiscard]] virtual WallTime get_wall_time() const {
    return std::chrono::floor<Duration>(std::chrono::system_clock::now());
  }
  virtual void sleep_until(SteadyTime time) { std::this_thread::sleep_until(time); }
};

/// Times are offsets from `epoch`, the end of warm-up. The wall clock is read once, at
/// construction; after that the monotonic clock is used.
class RunClock {
 public:
  explicit RunClock(WallTime epoch, TimeSource& source = TimeSource::get_machine_source())
      : source_(&source),
        epoch_(epoch),
        steady_epoch_(source.get_steady_time() + (epoch - source.get_wall_time())) {}

  [[nodiscard]] WallTime get_epoch() const { return epoch_; }
  [[nodiscard]] Duration get_time() const {
    return std::chrono::floor<Duration>(source_->get_steady_time() - steady_epoch_);
  }
  [[nodiscard]] SteadyTime to_steady_time(Duration time) const { return steady_epoch_ + time; }
  void sleep_until(Duration time) const { source_->sleep_until(to_steady_time(time)); }
  void sleep_for(Duration duration) const { sleep_until(get_time() + duration); }

 private:
  TimeSource* source_;
  WallTime epoch_;
  SteadyTime steady_epoch_;
};

}  // namespace firmdb::bench

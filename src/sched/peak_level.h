// The highest admission level of the recent past.
#pragma once

#include "sched/run_queue.h"

namespace firmdb::sched {

class PeakLevel {
 public:
  /// Returns `level`, or a higher one that was passed within kHoldTime.
  AdmissionLevel update_level(AdmissionLevel level, MonotonicTime now) {
    if (level >= peak_ || now >= expires_at_) {
      peak_ = level;
      expires_at_ = now + kHoldTime;
    }
    return peak_;
  }

 private:
  static constexpr Duration kHoldTime = std::chrono::milliseconds(100);

  AdmissionLevel peak_ = 0;
  MonotonicTime expires_at_;
};

}  // namespace firmdb::sched

// The time from start to deadline that the fastest of a rule's recent children needed.
#pragma once

#include <algorithm>

#include "base/actor.h"

namespace firmdb::site {

class ChildTime {
 public:
  void add_sample(Duration time, MonotonicTime now) {
    const Duration previous = now < expires_at_ ? minimum_ : time;
    minimum_ = std::min(time, previous + ((time - previous) / kSmoothedSampleCount));
    expires_at_ = now + kLifetime;
  }

  /// Returns 0 without a recent sample.
  [[nodiscard]] Duration get_minimum(MonotonicTime now) const {
    return now < expires_at_ ? minimum_ : Duration();
  }

 private:
  static constexpr int kSmoothedSampleCount = 64;
  /// A value that is too high aborts the checks, so no child would correct it.
  static constexpr Duration kLifetime = std::chrono::seconds(1);

  Duration minimum_{};
  MonotonicTime expires_at_;
};

}  // namespace firmdb::site

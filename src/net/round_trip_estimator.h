// The median of the latest round trips, which ignores the outliers that a pause causes.
#pragma once

#include <array>

#include "base/actor.h"

namespace firmdb::net {

class RoundTripEstimator {
 public:
  void add_sample(Duration sample) {
    samples_[sample_count_++ % samples_.size()] = sample;
    auto sorted = samples_;
    std::ranges::sort(sorted);
    estimate_ = sorted[(std::min(sample_count_, samples_.size()) - 1) / 2];
  }

  [[nodiscard]] std::optional<Duration> get_estimate() const { return estimate_; }

 private:
  static constexpr Duration kUnset = Duration::max();

  std::array<Duration, 5> samples_{kUnset, kUnset, kUnset, kUnset, kUnset};
  std::size_t sample_count_ = 0;
  std::optional<Duration> estimate_;
};

}  // namespace firmdb::net

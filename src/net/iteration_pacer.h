// Spaces the iterations of a loop that is woken often, so that each one serves a batch and senders
// rarely pay for a wake-up: journal/loop-pacing.md.
#pragma once

#include <algorithm>

#include "base/actor.h"

namespace firmdb::net {

enum class Pacing : std::uint8_t { kNone, kAdaptive, kCoarse };

class IterationPacer {
 public:
  static constexpr Duration kMinInterval = std::chrono::microseconds(400);

  /// The least time from the start of one iteration to the next, unless work is ready.
  [[nodiscard]] Duration get_interval() const {
    if (pacing_ == Pacing::kNone) {
      return {};
    }
    return std::clamp(kLatenessFactor * mean_lateness_,
                      pacing_ == Pacing::kCoarse ? kMinCoarseInterval : kMinInterval, kMaxInterval);
  }

  [[nodiscard]] Pacing get_pacing() const { return pacing_; }
  void set_pacing(Pacing pacing) { pacing_ = pacing; }

  /// Late wake-ups mean that the CPUs are contended, and larger batches then cost less than waiting
  /// for a CPU more often.
  void record_lateness(Duration lateness) {
    mean_lateness_ += (std::clamp(lateness, Duration(), kMaxInterval) - mean_lateness_) / 16;
  }

 private:
  static constexpr Duration kMinCoarseInterval = std::chrono::microseconds(1500);
  static constexpr Duration kMaxInterval = std::chrono::microseconds(2000);
  static constexpr int kLatenessFactor = 5;

  Duration mean_lateness_{};
  Pacing pacing_ = Pacing::kAdaptive;
};

}  // namespace firmdb::net

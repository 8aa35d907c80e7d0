// Spaces the iterations of a loop that is woken often, so that each one serves a batch and senders
// rarely pay for a wake-up: journal/loop-pacing.md.
#pragma once

#include <algorithm>

#include "base/actor.h"

namespace firmdb::net {

enum class Pacing : std::uint8_t { kNone, kAdaptive, kCoarse, kCoarsest };

class IterationPacer {
 public:
  static constexpr Duration kMinInterval = std::chrono::microseconds(400);

  /// The least time from the start of one iteration to the next, unless work is ready.
  [[nodiscard]] Duration get_interval() const {
    if (pacing_ == Pacing::kNone) {
      return {};
    }
    const Duration coarse_interval(pacing_ == Pacing::kCoarsest ? 1500 : 1000);
    return std::clamp(kLatenessFactor * mean_lateness_,
                      is_coarse() ? coarse_interval : kMinInterval, kMaxInterval);
  }

  [[nodiscard]] bool is_coarse() const { return pacing_ >= Pacing::kCoarse; }
  void set_pacing(Pacing pacing) { pacing_ = pacing; }

  /// Late wake-ups mean that the CPUs are contended, and larger batches then cost less than waiting
  /// for a CPU more often.
  void record_lateness(Duration lateness) {
    mean_lateness_ += (std::clamp(lateness, Duration(), kMaxInterval) - mean_lateness_) / 16;
  }

 private:
  static constexpr Duration kMaxInterval = std::chrono::microseconds(2000);
  static constexpr int kLatenessFactor = 5;

  Duration mean_lateness_{};
  Pacing pacing_ = Pacing::kAdaptive;
};

}  // namespace firmdb::net

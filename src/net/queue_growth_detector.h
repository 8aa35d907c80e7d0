// Detects a growing queue on the path to a peer from the one-way delay of acknowledged packets, and
// measures the rate at which it drains. A longer route or a pause raises that delay once, and a
// queue on the return path does not raise it: journal/lossy-links.md.
#pragma once

#include "base/actor.h"

namespace firmdb::net {

class QueueGrowthDetector {
 public:
  void add_delivered_bytes(std::size_t byte_count) { delivered_bytes_ += byte_count; }

  /// `arrival` is on the peer's clock, and `delay` includes that clock's offset. While the queue
  /// grows, returns the link's rate in bytes per microsecond.
  std::optional<double> add_delay(Duration delay, Duration arrival) {
    // If the previous sample's packet had left the queue well before this one entered it, the link
    // was idle in between, and the two have met separate delays.
    const bool has_drained =
        step_count_ >= 2 && arrival - delay + base_delay_ > last_arrival_ + (kStep / 2);
    last_arrival_ = arrival;
    if (step_count_ == 0 || has_drained || delay < step_delay_ - kStep ||
        arrival > step_arrival_ + kMaxStepTime) {
      step_count_ = 0;
      base_delay_ = delay;
    } else if (delay < step_delay_ + kStep) {
      return std::nullopt;
    }
    step_delay_ = delay;
    step_arrival_ = arrival;
    // The link is busy from the first rise on.
    if (++step_count_ == 2) {
      busy_since_ = arrival;
      delivered_bytes_ = 0;
    }
    if (step_count_ <= kMinRiseCount || delivered_bytes_ < kMinDeliveredBytes ||
        arrival <= busy_since_) {
      return std::nullopt;
    }
    return static_cast<double>(delivered_bytes_) / (arrival - busy_since_).count();
  }

 private:
  static constexpr Duration kStep = std::chrono::milliseconds(2);
  static constexpr std::size_t kMinRiseCount = 4;
  /// Fewer bytes measure no rate, and the queue is that of other traffic.
  static constexpr std::size_t kMinDeliveredBytes = 4096;
  /// A slower rise is the drift of a clock.
  static constexpr Duration kMaxStepTime = std::chrono::milliseconds(100);

  /// The samples since the delay last fell, each at least kStep above the previous one.
  std::size_t step_count_ = 0;
  /// That of the first of them.
  Duration base_delay_{};
  Duration last_arrival_{};
  Duration step_delay_{};
  Duration step_arrival_{};
  Duration busy_since_{};
  std::size_t delivered_bytes_ = 0;
};

}  // namespace firmdb::net

// Decides when a session repeats unacknowledged chunks without evidence that they are lost:
// journal/stalls-and-retransmission.md. No I/O; not thread-safe.
//
// Silence is a loss or a stall of the peer. The acknowledgement of any later packet reveals a loss,
// so while packets follow, the timer waits for the latest. That saves every probe to a stalled
// peer, but repairs a loss later. So each real loss pays for a few timeouts that do not wait.
#pragma once

#include "net/wire.h"

namespace firmdb::net {

/// How long an acknowledgement waits for a packet to share.
inline constexpr Duration kAckDelay = std::chrono::milliseconds(2);

class ProbeTimer {
 public:
  /// `time` is when the oldest chunk that may still arrive was transmitted.
  void start_timer(MonotonicTime time) { started_at_ = time; }
  /// Call it for each transmission of a chunk that the peer will acknowledge.
  void record_transmission(MonotonicTime now) { transmitted_at_ = now; }
  /// Call it when a new packet is acknowledged. The peer has reported the delay of that packet's
  /// acknowledgement. The observed delay is the oldest delivered chunk's, less the round trip.
  void record_ack(Duration reported_delay, Duration observed_delay, MonotonicTime now);
  /// Call it when an acknowledgement shows a missing chunk.
  void record_loss() { eager_timeout_count_ = kMaxEagerTimeoutCount; }
  void record_timeout(MonotonicTime now);

  [[nodiscard]] MonotonicTime get_expiry(Duration round_trip) const;

 private:
  static constexpr unsigned kMaxEagerTimeoutCount = 16;

  MonotonicTime started_at_;
  MonotonicTime transmitted_at_;
  /// Timeouts since the last acknowledgement.
  unsigned backoff_exponent_ = 0;
  /// How many more timeouts run from the oldest chunk instead of the latest.
  unsigned eager_timeout_count_ = 0;
  /// Twice the peer's recent worst lateness in acknowledging, as of `margin_time_`.
  Duration extra_margin_{};
  MonotonicTime margin_time_;
};

}  // namespace firmdb::net

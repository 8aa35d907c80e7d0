#include "net/probe_timer.h"

#include <utility>

namespace firmdb::net {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMinMargin = milliseconds(1);
constexpr Duration kMaxExtraMargin = milliseconds(20);
/// The time constant with which the extra margin decays.
constexpr Duration kMarginDecayTime = milliseconds(200);
/// Later packets postpone a timeout by at most this much, in case all are too large for the path.
constexpr Duration kMaxPostponement = milliseconds(30);
constexpr Duration kMaxInterval = milliseconds(200);
constexpr unsigned kMaxBackoffExponent = 8;

}  // namespace

// A peer that waits for a CPU acknowledges late, and probes would only add to its work.
void ProbeTimer::record_ack(Duration reported_delay, Duration observed_delay, MonotonicTime now) {
  // The peer cannot see a stall of its whole machine, but to this end a loss looks like one.
  const Duration ack_delay = eager_timeout_count_ > 0 ? reported_delay : observed_delay;
  const Duration elapsed =
      std::clamp(now - std::exchange(margin_time_, now), Duration(), kMarginDecayTime);
  const Duration decay = extra_margin_ * elapsed.count() / kMarginDecayTime.count();
  extra_margin_ = std::clamp(2 * (ack_delay - kAckDelay), extra_margin_ - decay, kMaxExtraMargin);
  backoff_exponent_ = 0;
}

void ProbeTimer::record_timeout(MonotonicTime now) {
  started_at_ = now;
  backoff_exponent_ = std::min(backoff_exponent_ + 1, kMaxBackoffExponent);
  eager_timeout_count_ -= eager_timeout_count_ > 0 ? 1 : 0;
}

MonotonicTime ProbeTimer::get_expiry(Duration round_trip) const {
  const Duration timeout =
      round_trip + kAckDelay + std::max(round_trip / 8, kMinMargin) + extra_margin_;
  const MonotonicTime start = eager_timeout_count_ > 0 ? started_at_
                                                       : std::clamp(transmitted_at_, started_at_,
                                                                    started_at_ + kMaxPostponement);
  return start +
         std::min<Duration>(timeout * (1 << backoff_exponent_), std::max(timeout, kMaxInterval));
}

}  // namespace firmdb::net

#include "net/congestion_window.h"

namespace firmdb::net {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMinRoundTime = milliseconds(10);
constexpr Duration kEngageDelay = milliseconds(15);
constexpr double kEngageLossRatio = 0.2;
constexpr Duration kTargetDelay = milliseconds(4);
/// Extra delay that lasts this long without engaging the limit is a longer route.
constexpr Duration kBaseLifetime = std::chrono::seconds(2);
constexpr std::size_t kMinBytes = 4096;

}  // namespace

void CongestionWindow::add_outcomes(std::size_t delivered_bytes, std::size_t lost_bytes) {
  round_.delivered_bytes += delivered_bytes;
  round_.lost_bytes += lost_bytes;
}

void CongestionWindow::add_round_trip(Duration round_trip, MonotonicTime now) {
  round_.start = round_.start.value_or(now);
  round_.min_round_trip = std::min(round_.min_round_trip, round_trip);
  if (const Duration elapsed = now - *round_.start;
      elapsed >= std::max(round_.min_round_trip, kMinRoundTime)) {
    update_base(now);
    update_limit(elapsed);
    round_ = {.start = now};
  }
}

void CongestionWindow::update_base(MonotonicTime now) {
  if (round_.min_round_trip < base_round_trip_ || now - base_time_ > kBaseLifetime) {
    base_round_trip_ = round_.min_round_trip;
  }
  if (round_.min_round_trip - base_round_trip_ < kEngageDelay) {
    base_time_ = now;
  }
}

void CongestionWindow::update_limit(Duration elapsed) {
  const Duration queue_delay = round_.min_round_trip - base_round_trip_;
  double rate = static_cast<double>(round_.delivered_bytes) / elapsed.count();
  if (limit_bytes_ == kMaxBytes) {
    if (queue_delay < kEngageDelay ||
        round_.lost_bytes <= kEngageLossRatio * (round_.lost_bytes + round_.delivered_bytes)) {
      return;
    }
    link_rate_ = rate;
  } else if (queue_delay < kTargetDelay) {
    limit_bytes_ = std::min(limit_bytes_ + limit_bytes_ / 4, kMaxBytes);
    return;
  } else if (limit_bytes_ == kMinBytes) {
    // This session's traffic cannot be the cause of the delay that remains.
    base_round_trip_ = round_.min_round_trip;
    rate = link_rate_;
  }
  const auto target_bytes =
      static_cast<std::size_t>(rate * (base_round_trip_ + kTargetDelay).count());
  limit_bytes_ = std::clamp(target_bytes, kMinBytes, kMaxBytes);
}

}  // namespace firmdb::net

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
/// So is delay that remains this long at the least limit.
constexpr Duration kRouteChangeTime = milliseconds(200);
/// The serialization and queueing that the base round trip may include.
constexpr Duration kBaseError = milliseconds(1);
constexpr std::size_t kMinBytes = 4096;
/// While chunks wait and the link has no queue, the limit probes for this multiple of the rate.
constexpr double kProbeGain = 1.125;
/// A round in which no chunk waits says nothing about the link. The limit doubles in about 700.
constexpr std::size_t kIdleGrowthDivisor = 1024;

}  // namespace

void CongestionWindow::add_outcomes(std::size_t delivered_bytes, std::size_t lost_bytes) {
  round_.delivered_bytes += delivered_bytes;
  round_.lost_bytes += lost_bytes;
  queue_growth_.add_delivered_bytes(delivered_bytes);
}

void CongestionWindow::add_sample(const Sample& sample, MonotonicTime now) {
  round_.start = round_.start.value_or(now);
  round_.min_round_trip = std::min(round_.min_round_trip, sample.round_trip);
  round_.is_blocked = round_.is_blocked || sample.is_blocked;
  if (const Duration elapsed = now - *round_.start;
      elapsed >= std::max(round_.min_round_trip, kMinRoundTime)) {
    update_base(now);
    update_limit(elapsed);
    previous_round_trip_ = round_.min_round_trip;
    round_ = {.start = now};
  }
  const std::optional<double> link_rate =
      queue_growth_.add_delay(sample.arrival - sample.departure, sample.arrival);
  if (link_rate && base_round_trip_ != Duration::max()) {
    engage_limit(*link_rate);
  }
}

void CongestionWindow::add_flight(std::size_t byte_count, Duration duration) {
  if (limit_bytes_ == kMaxBytes) {
    return;
  }
  const Duration link_time = std::max(duration - base_round_trip_, Duration()) + kBaseError;
  if (const double rate = static_cast<double>(byte_count) / link_time.count(); rate > link_rate_) {
    link_rate_ = rate;
    limit_bytes_ = std::max(limit_bytes_, compute_limit(rate));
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
  const double rate = static_cast<double>(round_.delivered_bytes) / elapsed.count();
  if (queue_delay >= kEngageDelay &&
      round_.lost_bytes > kEngageLossRatio * (round_.lost_bytes + round_.delivered_bytes)) {
    engage_limit(rate);
  } else if (!round_.is_blocked || limit_bytes_ == kMaxBytes) {
    limit_bytes_ = std::min(limit_bytes_ + (limit_bytes_ / kIdleGrowthDivisor), kMaxBytes);
  } else if (queue_delay < kTargetDelay) {
    unexplained_time_ = {};
    limit_bytes_ = std::max(limit_bytes_, compute_limit(kProbeGain * rate));
  } else if (previous_round_trip_ - base_round_trip_ >= kTargetDelay) {
    reduce_limit(rate);
  }
}

// One round with a queue is no reason: a stall causes that, and so does the burst that follows it.
void CongestionWindow::reduce_limit(double rate) {
  const std::size_t min_limit_bytes = compute_limit(link_rate_ / 2);
  if (limit_bytes_ <= min_limit_bytes) {
    // This session's traffic cannot be the cause of the delay that remains. That of another one on
    // the link can, so that gets time to drain, and the limit then grows only by probing.
    unexplained_time_ += round_.min_round_trip;
    if (unexplained_time_ >= kRouteChangeTime) {
      base_round_trip_ = round_.min_round_trip;
      unexplained_time_ = {};
    }
    return;
  }
  // A stall also lowers `rate`, but the link has carried a full window in each round trip.
  const double window_rate = static_cast<double>(limit_bytes_) /
                             std::min(round_.min_round_trip, previous_round_trip_).count();
  limit_bytes_ = std::max(compute_limit(std::max(rate, window_rate)), min_limit_bytes);
}

void CongestionWindow::engage_limit(double link_rate) {
  link_rate_ = link_rate;
  limit_bytes_ = compute_limit(link_rate);
}

std::size_t CongestionWindow::compute_limit(double rate) const {
  return static_cast<std::size_t>(
      std::clamp<double>(rate * (base_round_trip_ + kTargetDelay).count(), kMinBytes, kMaxBytes));
}

std::optional<std::size_t> CongestionWindow::get_capacity_bytes(Duration duration) const {
  if (limit_bytes_ == kMaxBytes) {
    return std::nullopt;
  }
  return limit_bytes_ * duration.count() / (base_round_trip_ + kTargetDelay).count();
}

}  // namespace firmdb::net

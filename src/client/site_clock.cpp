#include "client/site_clock.h"

#include <algorithm>
#include <utility>

namespace firmdb::client {
namespace {

/// An estimate loses 1 us of accuracy in this many us, so newer samples eventually replace it.
constexpr int kAgingDivisor = 1000;
/// A longer time between two samples counts as this, or one slow reply would replace the estimate
/// of an idle client. Each sample corrects the drift that it proves.
constexpr Duration kMaxAgingTime = std::chrono::milliseconds(500);
/// Keeps all arithmetic on site times far from overflow.
constexpr WallTime kMaxSiteTime{Duration::max() / 4};

}  // namespace

void SiteClock::add_sample(MonotonicTime sent_at, WallTime steady_time, MonotonicTime received_at) {
  if (sent_at > received_at || sent_at < received_at - kMaxTimeout || steady_time > kMaxSiteTime ||
      steady_time < WallTime{-kMaxSiteTime.time_since_epoch()}) {
    return;
  }
  // A delayed reply to an earlier request may precede a clock step.
  if (sent_at < newest_sent_at_) {
    return;
  }
  if (const MonotonicTime previous_time = std::exchange(newest_sent_at_, sent_at);
      previous_time < sent_at - kMaxAgingTime && previous_time != MonotonicTime::min()) {
    sampled_at_ += sent_at - previous_time - kMaxAgingTime;
  }
  const Duration round_trip = received_at - sent_at;
  const Duration min_offset = steady_time.time_since_epoch() - received_at.time_since_epoch();
  const Duration previous = offset_.load(std::memory_order_relaxed);
  // A slow sample moves the estimate only as far as it proves necessary, as after a clock step.
  Duration offset = std::clamp(previous, min_offset, min_offset + round_trip);
  const Duration uncertainty = uncertainty_ + ((received_at - sampled_at_) / kAgingDivisor);
  if (previous == kUnknownOffset || round_trip <= uncertainty) {
    offset = min_offset + round_trip / 2;
    uncertainty_ = round_trip;
  } else if (offset == previous) {
    return;
  } else {
    // A small correction must not let the next slow sample replace the estimate.
    uncertainty_ =
        std::min(round_trip, uncertainty + (2 * std::min(abs(offset - previous), round_trip)));
  }
  offset_.store(offset, std::memory_order_relaxed);
  sampled_at_ = received_at;
}

std::optional<WallTime> SiteClock::get_steady_time(MonotonicTime time) const {
  const Duration offset = offset_.load(std::memory_order_relaxed);
  if (offset == kUnknownOffset) {
    return std::nullopt;
  }
  return WallTime(time.time_since_epoch() + offset);
}

std::optional<WallTime> SiteClock::get_site_time(MonotonicTime time) const {
  return get_steady_time(time - step_offset_.load(std::memory_order_relaxed));
}

}  // namespace firmdb::client

#include "client/request_limit.h"

#include <algorithm>
#include <cmath>

namespace firmdb::client {
namespace {

/// The limit grows with time and not with answers, because a request that waits for a lock or a
/// stalled site costs its home nothing. It gains one request in each interval.
constexpr Duration kIncrementInterval = std::chrono::microseconds(4500);
/// It also doubles after this time, and then ever faster. A growth that is already fast within the
/// delay of a refusal would make the leader refuse as much as it serves.
constexpr Duration kDoublingTime = std::chrono::milliseconds(150);
/// By then the limit exceeds any number of outstanding requests that a leader could serve.
constexpr Duration kLimitLifetime = 4 * kDoublingTime;

}  // namespace

bool RequestLimit::is_reached(MonotonicTime now) const {
  if (now >= reduced_at_ + kLimitLifetime) {
    return false;
  }
  const Duration age = now - reduced_at_;
  const double growth = std::exp2(std::pow(1.0 * age / kDoublingTime, 2));
  return static_cast<double>(request_count_ + 1) >
         (static_cast<double>(reduced_limit_) + (1.0 * age / kIncrementInterval)) * growth;
}

void RequestLimit::reduce_limit(std::size_t excess_count, MonotonicTime now) {
  reduced_limit_ = request_count_ - std::min(excess_count, request_count_);
  reduced_at_ = now;
}

}  // namespace firmdb::client

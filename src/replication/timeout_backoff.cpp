#include "replication/timeout_backoff.h"

#include <algorithm>
#include <cmath>

namespace firmdb::replication {
namespace {

using namespace std::chrono_literals;

/// Levels up to this one leave the timeout unchanged, so isolated faults do not slow a failover.
constexpr double kFreeLevel = 1.0;
constexpr double kMaxLevel = 7.0;
constexpr double kMaxLastingCredit = 0.5;
/// The time in which the credit grows by one level.
constexpr Duration kCreditInterval = 400ms;
/// A burst ends after this long without an event.
constexpr Duration kMaxBurstGap = 100ms;
constexpr Duration kBurstHalfLife = 30ms;

}  // namespace

void TimeoutBackoff::advance_time(Duration elapsed) {
  const std::chrono::duration<double> seconds = elapsed;
  time_since_event_ += elapsed;
  lasting_credit_ = std::min(lasting_credit_ + (seconds / kCreditInterval), kMaxLastingCredit);
  lasting_level_ = std::max(lasting_level_ - (seconds / half_life_), 0.0);
  const Duration half_life = time_since_event_ > kMaxBurstGap ? kBurstHalfLife : half_life_;
  burst_level_ = std::max(burst_level_ - (seconds / half_life), lasting_level_);
}

void TimeoutBackoff::raise_level(double increase) {
  const double lasting_increase = std::min(increase, lasting_credit_);
  lasting_credit_ -= lasting_increase;
  lasting_level_ = std::min(lasting_level_ + lasting_increase, kMaxLevel);
  burst_level_ = std::min(burst_level_ + increase, kMaxLevel);
  time_since_event_ = {};
}

double TimeoutBackoff::get_factor() const {
  return burst_level_ <= kFreeLevel ? 1.0 : std::exp2(burst_level_ - kFreeLevel);
}

}  // namespace firmdb::replication

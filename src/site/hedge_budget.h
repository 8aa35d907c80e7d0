// Bounds the messages that a leader sends only in case a link is cut or a leader has failed: relays
// and copies to followers. They would otherwise grow with the delay that they add to.
//
// It is a token bucket whose lower part only stronger suspicion may use. Frequent short silences
// therefore get only the hedges that the refill pays for, and a real fault still finds tokens.
#pragma once

#include <algorithm>
#include <cstddef>

namespace firmdb::site {

class HedgeBudget {
 public:
  static constexpr double kCapacity = 32768;

  /// Counts a message that is no hedge.
  void count_message() { ++message_count_; }

  /// Call once in each heartbeat interval. `scale` is from 0 to 1, and falls under overload.
  void refill_tokens(double scale) {
    const double refill = std::max(kHedgeRatio * static_cast<double>(message_count_), kMinRefill);
    token_count_ = std::min(token_count_ + (scale * refill), kCapacity);
    message_count_ = 0;
  }

  /// `suspicion` is from 0 to 1, and is the share of the bucket that the hedge may use.
  bool try_spend_tokens(std::size_t message_count, double suspicion) {
    const double remaining_count = token_count_ - static_cast<double>(message_count);
    if (remaining_count < (1 - suspicion) * kCapacity) {
      return false;
    }
    token_count_ = remaining_count;
    return true;
  }

 private:
  static constexpr double kHedgeRatio = 0.1;
  static constexpr double kMinRefill = 48;

  double token_count_ = kCapacity;
  std::size_t message_count_ = 0;
};

}  // namespace firmdb::site

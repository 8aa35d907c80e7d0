// The record numbers that one set of keys has accepted, among the latest kSize. Not thread-safe.
#pragma once

#include <algorithm>
#include <bitset>
#include <cstdint>

namespace firmdb::net {

class ReplayWindow {
 public:
  /// More records than the largest congestion window holds at the least MTU of a route.
  static constexpr std::uint64_t kSize = 4096;

  /// False if `number` was accepted, or is too old for the window to tell.
  [[nodiscard]] bool is_new(std::uint64_t number) const {
    return number >= end_ || (number + kSize >= end_ && !accepted_[number % kSize]);
  }

  /// Requires is_new(number). Only an authentic record may move the window.
  void accept_number(std::uint64_t number) {
    for (end_ = std::max(end_, number - std::min(number, kSize)); end_ <= number; ++end_) {
      accepted_[end_ % kSize] = false;
    }
    accepted_[number % kSize] = true;
  }

 private:
  /// One more than the largest accepted number.
  std::uint64_t end_ = 0;
  std::bitset<kSize> accepted_;
};

}  // namespace firmdb::net

// Decides how long a message that is not urgent waits to share a datagram. Urgent messages queue
// behind every datagram on the path, so fewer datagrams make them faster: journal/multi-machine.md.
#pragma once

#include <array>

#include "net/endpoint_options.h"

namespace firmdb::net {

class LingerPolicy {
 public:
  /// The linger under heavy load, for a remote peer whose round trip is at least this long.
  static constexpr Duration kLongLinger = std::chrono::milliseconds(3);

  enum class Linger : std::uint8_t { kLocal, kRemote, kLong };

  explicit LingerPolicy(const TransportOptions& options)
      : durations_{options.local_linger, options.remote_linger, kLongLinger} {}

  /// While the loop is busy, kLocal and kRemote last twice as long.
  void set_busy(bool is_busy) { is_busy_ = is_busy; }

  /// Counts a message to a peer at another location, and selects its linger.
  Linger add_remote_message(Duration round_trip, MonotonicTime now) {
    if (now >= window_end_) {
      window_end_ = now + kWindow;
      message_count_ = 0;
    }
    if (++message_count_ == kHeavyMessageCount) {
      heavy_until_ = window_end_ + kWindow;
    }
    return now < heavy_until_ && round_trip >= kLongLinger ? Linger::kLong : Linger::kRemote;
  }

  /// Peers share the interval that the first message starts, so one wake-up and one system call
  /// serve them all.
  MonotonicTime join_interval(Linger linger, MonotonicTime now) {
    const auto index = static_cast<std::size_t>(linger);
    if (interval_ends_[index] < now) {
      interval_ends_[index] =
          now + (durations_[index] * (is_busy_ && linger != Linger::kLong ? 2 : 1));
    }
    return interval_ends_[index];
  }

 private:
  /// The load is heavy from 5,000 remote messages a second.
  static constexpr Duration kWindow = std::chrono::milliseconds(20);
  static constexpr std::size_t kHeavyMessageCount = 100;

  /// Both are indexed by Linger.
  std::array<Duration, 3> durations_;
  std::array<MonotonicTime, 3> interval_ends_{};
  bool is_busy_ = false;

  MonotonicTime window_end_;
  std::size_t message_count_ = 0;
  MonotonicTime heavy_until_;
};

}  // namespace firmdb::net

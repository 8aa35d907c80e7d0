// Tells which clients publish without waiting for their acknowledgements. Their samples can share a
// log entry with later ones, at no cost to their rate: journal/sensor-store.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/actor.h"

namespace firmdb::shard {

class PublisherPacing {
 public:
  /// Counts a request of `peer`. Returns true if the peer does not seem to wait for its reply.
  bool add_request(PeerId peer, MonotonicTime now) {
    if (now >= next_cleanup_at_) [[unlikely]] {
      next_cleanup_at_ = now + kProbeInterval;
      absl::erase_if(publishers_, [&](const auto& entry) {
        return entry.second.unanswered_count == 0 &&
               now - entry.second.last_request_at > 2 * kProbeInterval;
      });
    }
    Publisher& publisher = publishers_[peer];
    if (now - std::exchange(publisher.last_request_at, now) > kMaxPause) {
      publisher.overlap_count = 0;
    }
    if (publisher.unanswered_count++ > 0 && now >= publisher.next_probe_at) {
      ++publisher.overlap_count;
    }
    return publisher.is_streaming();
  }

  /// `log_latency` is the time that any reply would have taken.
  void finish_request(PeerId peer, MonotonicTime now, Duration log_latency) {
    Publisher& publisher = publishers_.at(peer);
    --publisher.unanswered_count;
    // A client with a window of requests stops when that is full.
    if (publisher.is_streaming() && now - publisher.last_request_at > kMaxPause + log_latency) {
      publisher.overlap_count = 0;
      publisher.next_probe_at = now + kProbeInterval;
    }
  }

 private:
  /// Well below site::kMaxSampleDelay.
  static constexpr Duration kMaxPause = std::chrono::milliseconds(4);
  /// A client that does wait is delayed once in this time.
  static constexpr Duration kProbeInterval = std::chrono::milliseconds(250);

  struct Publisher {
    MonotonicTime last_request_at;
    MonotonicTime next_probe_at;
    std::uint32_t unanswered_count = 0;
    /// The requests since its last pause that arrived before the previous one was answered.
    std::uint64_t overlap_count = 0;

    /// A short burst is not delayed.
    [[nodiscard]] bool is_streaming() const { return overlap_count >= 8; }
  };

  absl::flat_hash_map<PeerId, Publisher> publishers_;
  MonotonicTime next_cleanup_at_;
};

}  // namespace firmdb::shard

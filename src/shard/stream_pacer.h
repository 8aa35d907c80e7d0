// Limits the rate of stream batches, so that many subscribers take a bounded share of the leader.
// Above that rate, records wait and share batches, but none waits for more than a quarter of the
// time until its deadline: journal/stream-pacing.md.
#pragma once

#include <array>

#include "shard/stream_access.h"

namespace firmdb::shard {

class StreamPacer {
 public:
  explicit StreamPacer(const site::LeaderContext& context) : context_(context) {}

  /// Returns when the next round may start. Call it in every poll.
  MonotonicTime compute_send_time();
  void count_batch();
  /// Call it before the subscriptions are offered all present records. `has_subscriber` is indexed
  /// by protocol::StreamKind.
  void start_round(std::array<bool, 2> has_subscriber);
  /// Lets the next round start at once.
  void request_round() { flush_at_ = {}; }

 private:
  const site::LeaderContext& context_;
  /// The batches so far are within the rate from this time on.
  MonotonicTime ready_at_;
  /// The earliest time until which an unsent record may wait.
  MonotonicTime flush_at_;
  /// By protocol::StreamKind: `flush_at_` covers the records before this one. nullopt without a
  /// subscriber.
  std::array<std::optional<std::uint64_t>, 2> next_sequences_;
};

}  // namespace firmdb::shard

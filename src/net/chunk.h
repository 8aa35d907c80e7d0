// The unit of queueing, acknowledgement and retransmission: a batch of small messages with the same
// priority and delivery options, or one fragment of a large message.
#pragma once

#include <memory>

#include "net/wire.h"

namespace firmdb::net {

/// Shared by the fragments of one message, or held by one queued batch of small messages. It exists
/// while a copy of the message would be redundant.
struct PendingMessage {
  /// The latest expiry of the copies that were dropped in its favor.
  MonotonicTime expiry;
  Priority priority = 0;
  bool is_started = false;
  /// The peer may lack a fragment that will not be transmitted again.
  bool is_abandoned = false;
};

struct Chunk {
  Bytes payload;
  std::optional<Fragment> fragment;
  /// The latest expiry of its messages.
  MonotonicTime expiry;
  /// A fragmented message counts in its last fragment.
  std::uint32_t message_count = 0;
  Priority priority = 0;
  bool is_reliable = false;
  bool is_redundant = false;
  LifetimeExtension extension = LifetimeExtension::kNever;
  /// With an `extension`: how long the peer may acknowledge nothing.
  Duration max_silence{};
  std::shared_ptr<PendingMessage> pending;

  /// `acknowledged_at` is when the peer last acknowledged a new packet.
  [[nodiscard]] bool is_expired(MonotonicTime now, MonotonicTime acknowledged_at) const {
    if (expiry > now) [[likely]] {
      return false;
    }
    if (pending && (pending->is_abandoned || pending->expiry > now)) {
      return pending->is_abandoned;
    }
    const bool is_extended =
        extension == LifetimeExtension::kAlways ||
        (extension == LifetimeExtension::kOnceStarted && pending && pending->is_started);
    return !is_extended || acknowledged_at <= now - max_silence;
  }

  /// What it adds to the bytes that Network::get_spare_bytes() limits.
  [[nodiscard]] std::size_t get_stream_bytes() const {
    return extension == LifetimeExtension::kAlways ? payload.size() : 0;
  }

  /// Call it when the chunk is discarded without an acknowledgement. Returns `message_count`.
  [[nodiscard]] std::uint32_t abandon_messages() const {
    if (pending) {
      pending->is_abandoned = true;
    }
    return message_count;
  }

  /// Heartbeats are not, so they cause no acknowledgement traffic.
  [[nodiscard]] bool is_sequenced() const {
    return priority != kControlPriority || is_reliable || is_redundant || fragment;
  }
};

}  // namespace firmdb::net

// The unit of queueing, acknowledgement and retransmission: a batch of small messages with the same
// priority and delivery options, or one fragment of a large message.
#pragma once

#include "net/wire.h"

namespace firmdb::net {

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

  /// Heartbeats are not, so they cause no acknowledgement traffic.
  [[nodiscard]] bool is_sequenced() const {
    return priority != kControlPriority || is_reliable || is_redundant || fragment;
  }
};

}  // namespace firmdb::net

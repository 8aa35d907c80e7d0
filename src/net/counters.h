// What an Endpoint counts.
#pragma once

#include <algorithm>

#include "base/actor.h"

namespace firmdb::net {

/// Totals since construction, except session_count and client_count.
struct EndpointCounters {
  std::uint64_t messages_sent = 0;
  std::uint64_t messages_received = 0;
  /// By a full queue, or because the peer is unknown.
  std::uint64_t messages_dropped = 0;
  /// Their lifetime ended before an acknowledgement.
  std::uint64_t messages_expired = 0;
  std::uint64_t datagrams_sent = 0;
  std::uint64_t datagrams_received = 0;
  /// Malformed, not authentic, or for an unknown session.
  std::uint64_t datagrams_rejected = 0;
  /// Received before, or overtaken by more records than the ReplayWindow holds.
  std::uint64_t datagrams_duplicated = 0;
  std::uint64_t datagrams_dropped_by_kernel = 0;
  std::uint64_t datagrams_dropped_by_emulation = 0;
  /// Datagrams that the kernel refused to send.
  std::uint64_t send_errors = 0;
  std::uint64_t send_buffer_overflows = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_received = 0;
  std::uint64_t retransmissions = 0;
  /// Times that a session returned to kBaseDatagramBytes.
  std::uint64_t mtu_black_holes = 0;
  std::uint64_t handshakes_completed = 0;
  std::uint64_t handshakes_failed = 0;
  std::uint64_t key_renewals = 0;
  std::uint64_t wakeups = 0;
  /// The time of Endpoint::run(), by activity.
  std::uint64_t computing_us = 0;
  std::uint64_t sending_us = 0;
  std::uint64_t waiting_us = 0;
  /// The part of `waiting_us` by which wake-ups were over 1 ms late.
  std::uint64_t late_us = 0;
  std::uint64_t session_count = 0;
  std::uint64_t client_count = 0;

  /// The loop computed from `start`, sent from `computed_at`, and from `sent_at` waited until
  /// `end`, which should not be after `deadline`.
  void add_iteration(MonotonicTime start, MonotonicTime computed_at, MonotonicTime sent_at,
                     MonotonicTime deadline, MonotonicTime end) {
    computing_us += (computed_at - start).count();
    sending_us += (sent_at - computed_at).count();
    waiting_us += (end - sent_at).count();
    const Duration delay = end - std::clamp(deadline, sent_at, end);
    late_us += delay > std::chrono::milliseconds(1) ? delay.count() : 0;
  }
};

}  // namespace firmdb::net

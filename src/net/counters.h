// What an Endpoint counts.
#pragma once

#include <cstdint>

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
  std::uint64_t session_count = 0;
  std::uint64_t client_count = 0;
};

}  // namespace firmdb::net

// The state that an Endpoint keeps for one node or client connection. Loop thread only.
#pragma once

#include "net/connection.h"
#include "net/openssl.h"
#include "net/session_keys.h"
#include "net/socket_address.h"

namespace firmdb::net {

/// The plaintext that fits a UDP payload of `datagram_bytes`.
constexpr std::size_t to_packet_bytes(std::size_t datagram_bytes) {
  return datagram_bytes - kRecordOverheadBytes;
}

struct Session {
  SocketAddress address;
  Identity identity;
  SessionVersion version;
  bool is_remote;
  bool is_initiator;
  KeyRing keys;
  /// The id of the renewal handshake that this end has started.
  std::optional<SessionId> renewal_id;
  MonotonicTime last_received;
  MonotonicTime last_sent;
  Connection connection;
};

struct EarlyRecord {
  Bytes datagram;
  MonotonicTime arrived_at;
};

/// A handshake that this end started.
struct PendingHandshake {
  SessionId id;
  /// Records that reached the loop thread before the handshake's result did.
  std::vector<EarlyRecord> early_records;
};

struct Peer {
  static constexpr std::size_t kUnscheduled = SIZE_MAX;

  Peer(PeerId peer_id, const TransportOptions& options, EndpointCounters& counters)
      : id(peer_id),
        queue(options.max_queued_bytes,
              to_packet_bytes(options.max_datagram_bytes > 0
                                  ? std::min(options.max_datagram_bytes, kBaseDatagramBytes)
                                  : kBaseDatagramBytes),
              counters) {}

  PeerId id;
  std::size_t schedule_index = kUnscheduled;
  std::unique_ptr<Session> session;
  std::optional<PendingHandshake> handshake;
  MonotonicTime next_handshake_time;
  /// Selects among the addresses of a host name.
  std::size_t failed_handshake_count = 0;
  SendQueue queue;
};

}  // namespace firmdb::net

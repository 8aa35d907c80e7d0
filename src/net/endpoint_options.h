// The configuration and the counters of an Endpoint.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/actor.h"
#include "net/credentials.h"
#include "net/link_emulation.h"

namespace firmdb::net {

struct Address {
  /// A host name, or an IPv4 or IPv6 address without brackets.
  std::string host;
  std::uint16_t port = 0;

  bool operator==(const Address&) const = default;
};

struct DirectoryEntry {
  NodeId node;
  Address address;
};

using Directory = std::vector<DirectoryEntry>;

struct TransportOptions {
  /// Largest UDP payload, from 512 to 16,384. 0: from the MTU of the route to each peer.
  std::size_t max_datagram_bytes = 0;
  /// How long a message that is not urgent may wait to share a datagram, if the peer is at another
  /// location. It doubles while the Actor is saturated.
  Duration remote_linger = std::chrono::microseconds(300);
  /// The same, if the peer is at this location.
  Duration local_linger = std::chrono::microseconds(100);
  /// Bound on the messages that wait for transmission to one peer.
  std::size_t max_queued_bytes = 4 * kMaxMessageBytes;
  std::size_t max_client_count = 4096;
  /// A session closes when nothing has arrived for this long. Clients send keepalives.
  Duration idle_timeout = std::chrono::seconds(30);
};

struct EndpointOptions {
  Credentials credentials;
  /// Set: node mode, which accepts sessions. It must match `credentials`. Otherwise client mode.
  std::optional<NodeId> node;
  /// Node mode only. Port 0 selects a free port.
  Address listen_address;
  /// The nodes that this endpoint may exchange messages with.
  Directory directory;
  /// The site at which this process runs.
  SiteId location = 0;
  /// If set, delays and drops the datagrams that this endpoint receives.
  std::shared_ptr<LinkEmulation> emulation;
  TransportOptions transport;
};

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
  std::uint64_t datagrams_dropped_by_kernel = 0;
  std::uint64_t datagrams_dropped_by_emulation = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_received = 0;
  std::uint64_t retransmissions = 0;
  std::uint64_t handshakes_completed = 0;
  std::uint64_t handshakes_failed = 0;
  std::uint64_t wakeups = 0;
  std::uint64_t session_count = 0;
  std::uint64_t client_count = 0;
};

}  // namespace firmdb::net

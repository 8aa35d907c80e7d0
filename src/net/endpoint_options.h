// The configuration of an Endpoint.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/actor.h"
#include "net/counters.h"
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

/// What one end has done with the keys of one handshake.
struct KeyUsage {
  std::uint64_t sent_record_count = 0;
  /// Records that failed authentication.
  std::uint64_t rejected_record_count = 0;
};

struct TransportOptions {
  /// Largest UDP payload, from 512 to 16,384. 0: from the MTU of the route to each peer.
  std::size_t max_datagram_bytes = 0;
  /// How long a message that is not urgent may wait to share a datagram, if the peer is at another
  /// location. It doubles while the loop is busy.
  Duration remote_linger = std::chrono::microseconds(800);
  /// The same, if the peer is at this location.
  Duration local_linger = std::chrono::microseconds(100);
  /// Bound on the messages that wait for transmission to one peer.
  std::size_t max_queued_bytes = 4 * kMaxMessageBytes;
  std::size_t max_client_count = 4096;
  /// A session closes when nothing has arrived for this long. Clients send keepalives.
  Duration idle_timeout = std::chrono::seconds(30);
  /// A busy loop leaves its send system calls to a helper thread: journal/transport.md.
  bool use_send_thread = true;
  /// A session renews its keys when either count is reached.
  KeyUsage renewal_key_usage{.sent_record_count = 1U << 23U, .rejected_record_count = 1U << 26U};
  /// Keys that reach either count are not used again, and their session closes. These are the
  /// limits of RFC 9325, section 4.4, for AES-GCM: 2^24.5 and 2^28.
  KeyUsage max_key_usage{.sent_record_count = 23'726'566, .rejected_record_count = 1U << 28U};
  VersionRange wire_versions = get_build_versions();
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
  /// Other nodes compete for the loop's CPUs, so its waits show a shortage even if some are idle.
  bool shares_cpus = false;
};

}  // namespace firmdb::net

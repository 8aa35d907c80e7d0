// The boundary between protocol code and its runtime (the server, the client thread or the
// simulator). One thread calls all methods of an Actor and of its Network.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <tuple>

#include "base/bytes.h"
#include "base/cluster_version.h"
#include "base/shard_id.h"

namespace firmdb {

using MonotonicTime = std::chrono::time_point<std::chrono::steady_clock, Duration>;

/// One reading of a machine's two clocks. `wall` may step in either direction.
struct Instant {
  MonotonicTime monotonic;
  WallTime wall;
};

using ReplicaIndex = std::uint8_t;
/// Bounds a shard's replica indexes, which can have gaps.
inline constexpr ReplicaIndex kMaxReplicaCount = 8;

/// A replica slot. The cluster file maps it to an address, which may change.
struct NodeId {
  SiteId site = 0;
  ReplicaIndex replica = 0;
  ShardIndex shard_index = 0;

  [[nodiscard]] constexpr ShardId get_shard() const { return make_shard_id(site, shard_index); }

  bool operator==(const NodeId&) const = default;
  constexpr auto operator<=>(const NodeId& other) const {
    return std::tie(site, shard_index, replica) <=>
           std::tie(other.site, other.shard_index, other.replica);
  }
};

constexpr NodeId make_node_id(ShardId shard, ReplicaIndex replica) {
  return {get_site(shard), replica, get_shard_index(shard)};
}

/// A node, or one client connection. A runtime numbers its client connections from
/// kFirstClientPeer and never reuses a number.
enum class PeerId : std::uint64_t {};
inline constexpr std::uint64_t kFirstClientPeer = std::uint64_t{1} << 32U;

constexpr PeerId to_peer_id(NodeId node) {
  return PeerId{(std::uint64_t{to_number(node.get_shard())} << 8U) | node.replica};
}
constexpr bool is_node(PeerId peer) { return static_cast<std::uint64_t>(peer) < kFirstClientPeer; }
/// Requires is_node(peer).
constexpr NodeId to_node_id(PeerId peer) {
  const auto number = static_cast<std::uint64_t>(peer);
  return make_node_id(static_cast<ShardId>(number >> 8U), static_cast<ReplicaIndex>(number));
}

/// First byte of every message.
enum class Channel : std::uint8_t {
  kReplication,
  kSite,
  kClient,
  /// Wraps a client's request, or the reply, on its way through a follower.
  kForwarded,
  /// Between a site's replicas, about their links to other sites.
  kLinkCheck,
  /// From a leader to a replica whose build is too old.
  kVersion,
};

inline constexpr std::size_t kMaxMessageBytes = std::size_t{4} << 20U;

/// Egress order, highest first: 0 to kMaxCriticality for new work, then the two reserved levels.
using Priority = std::uint8_t;
/// Messages that finish or release a transaction, log replication and reading ingest.
inline constexpr Priority kCompletionPriority = kMaxCriticality + 1;
/// Heartbeats and elections.
inline constexpr Priority kControlPriority = kMaxCriticality + 2;

/// When a message outlives SendOptions::lifetime. It then expires once the peer has acknowledged no
/// packet for that long.
enum class LifetimeExtension : std::uint8_t {
  /// For a message that is useless after a deadline.
  kNever,
  /// Once its first fragment has left, so that it arrives over a link of any rate.
  kOnceStarted,
  /// For an ordered stream, whose sender limits the bytes that it has outstanding.
  kAlways,
};

/// The SendOptions::deduplication_key of a message whose copies have equal bytes.
inline constexpr std::uint64_t kContentKey = 1;

struct SendOptions {
  Priority priority = 0;
  /// The message is retransmitted until acknowledged or this old. 0: transmitted once.
  Duration lifetime{};
  /// Transmit at the end of this event loop iteration instead of waiting to fill a datagram.
  bool is_urgent = false;
  /// Between sites, also transmit a copy in a later datagram, so one loss costs no round trip.
  bool is_redundant = false;
  LifetimeExtension extension = LifetimeExtension::kNever;
  /// If not 0, the sender resends the message with this key, and needs only one copy to arrive. On
  /// a link with a backlog, a copy only extends the lifetime of an earlier one that is on its way
  /// at the same or a higher priority.
  std::uint64_t deduplication_key = 0;
};

/// What the handshake of a session has negotiated.
struct SessionVersion {
  /// The highest wire version that both ends support.
  ClusterVersion version = kFirstClusterVersion;
  ClusterVersion peer_max_version = kFirstClusterVersion;

  bool operator==(const SessionVersion&) const = default;
};

/// Authenticated message delivery. Protocols must stay safe if messages are lost, delayed,
/// reordered or duplicated. A session with a node is opened by the first send to it.
class Network {
 public:
  virtual ~Network() = default;

  /// Copies `message` (at most kMaxMessageBytes). Never blocks or calls back into the Actor.
  /// A full queue drops its lowest-priority messages.
  virtual void send_message(PeerId peer, ByteView message, const SendOptions& options) = 0;
  /// Typical round trip, robust to a pause of either end; nullopt before the first measurement.
  [[nodiscard]] virtual std::optional<Duration> get_round_trip(PeerId peer) const = 0;
  /// nullopt without a session. It can change only between on_disconnect() and on_connect().
  [[nodiscard]] virtual std::optional<SessionVersion> get_session_version(PeerId /*peer*/) const {
    return SessionVersion();
  }
  /// Bytes queued for `peer` or sent and unacknowledged.
  [[nodiscard]] virtual std::size_t get_backlog_bytes(PeerId peer) const = 0;
  /// The lowest priority whose queued bytes the link to `peer` can carry within `max_delay`, after
  /// those of all higher priorities. 0 unless the link is known to be too narrow.
  [[nodiscard]] virtual Priority get_min_prompt_priority(PeerId /*peer*/,
                                                         Duration /*max_delay*/) const {
    return 0;
  }
  /// How many more bytes with LifetimeExtension::kAlways can be sent at `priority` before the
  /// unacknowledged ones reach `max_bytes`, or wait `max_delay` for a link that is known to be
  /// narrow.
  [[nodiscard]] virtual std::size_t get_spare_bytes(PeerId /*peer*/, Priority /*priority*/,
                                                    Duration /*max_delay*/,
                                                    std::size_t max_bytes) const {
    return max_bytes;
  }
  /// From 0 to 1, which means that the Actor's thread has recently waited for a CPU an eighth of
  /// the time or more.
  [[nodiscard]] virtual double get_cpu_shortage() const { return 0; }
  /// How long the latest message has waited in its socket.
  [[nodiscard]] virtual Duration get_receive_delay() const { return {}; }
};

/// Runs slow work, such as SQL compilation, outside the Actor's thread.
class BackgroundExecutor {
 public:
  virtual ~BackgroundExecutor() = default;

  /// Runs `work` on another thread, then `completion` on the Actor's thread, followed by poll().
  virtual void submit_work(std::function<void()> work, std::function<void()> completion) = 0;
  /// The same for the work of a request, which does not wait for less critical work.
  virtual void submit_request_work(Criticality /*criticality*/, std::function<void()> work,
                                   std::function<void()> completion) {
    submit_work(std::move(work), std::move(completion));
  }
  /// Only for a `work` function: runs a short `function` between two calls of the Actor, so that it
  /// may use the Actor's state. Does not run it if the Actor has stopped.
  virtual void run_exclusively(const std::function<void()>& function) { function(); }
  /// Like submit_work(), for work without a deadline. It yields its CPU to other threads.
  virtual void submit_low_priority_work(std::function<void()> work,
                                        std::function<void()> completion) {
    submit_work(std::move(work), std::move(completion));
  }
};

/// A deterministic state machine that performs no I/O.
class Actor {
 public:
  virtual ~Actor() = default;

  /// A session was established. `identity` is the common name in the peer's certificate.
  virtual void on_connect(PeerId peer, std::string_view identity, Instant now) = 0;
  virtual void on_disconnect(PeerId peer, Instant now) = 0;
  /// `message` is untrusted and valid only during the call.
  virtual void on_message(PeerId peer, ByteView message, Instant now) = 0;
  /// Runs due timers and a bounded amount of queued work. The runtime calls it after each batch of
  /// events, having delivered every message that has arrived, and no later than the returned time.
  /// A returned time that is not after `now` means that more work is ready.
  virtual MonotonicTime poll(Instant now) = 0;
  /// Called when poll() is overdue, before the messages that have arrived are delivered. It may
  /// only tell peers that this process is running.
  virtual void send_heartbeats(Instant /*now*/) {}
};

}  // namespace firmdb
